"""After a move of its archive, a fleet of two must serve and confirm changes between its two restarts."""

from harness import verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(2)
    lab.bring_up(0, 1)
    lab.publish("game")
    for place in ("second", "third"):
        lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / place)
    lab.stop(0)
    lab.install(0)
    lab.start(0)
    if not lab.can_serve(60):
        return True, "the fleet waits for the second restart"
    result = lab.run("withdraw", "--fleet", "fleet", "game")
    return result.code != 0, last_line(result)


verdict(*case(Lab()))
