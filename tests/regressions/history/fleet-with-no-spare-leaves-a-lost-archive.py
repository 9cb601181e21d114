"""With its archive lost and seeded elsewhere, a fleet of two must serve and confirm changes between its two restarts.

A folder that has missed the move must still not fill the old place unasked.
"""

from harness import sh, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(2)
    lab.bring_up(0, 1)
    lab.publish("game")
    sh("cp", "-a", "fleet", "stale")
    sh("rm", "-r", "fleet.archive")
    lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / "second")
    result = lab.run("seed-archive", "--fleet", "stale")
    if "has moved to" not in result.text:
        return True, last_line(result)
    lab.stop(0)
    lab.install(0)
    lab.start(0)
    if not lab.can_serve(60):
        return True, "the fleet waits for the second restart"
    result = lab.run("withdraw", "--fleet", "fleet", "game")
    return result.code != 0, last_line(result)


verdict(*case(Lab()))
