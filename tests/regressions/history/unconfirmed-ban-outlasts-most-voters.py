"""A ban that is not confirmed lapsed under `continue-without`, if only the edges that were given up had it.

1. With edge 2 off and the archive away, withdraw a title. That exits 3, with the ban in force.
2. Lose edges 0 and 1, bring the archive and edge 2 back, and go on without the two.

Expected: the title stays withdrawn.
"""

from harness import need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    for title in ("game", "recalled"):
        lab.publish(title)
    need(until(lambda: all(len(title["held_by"]) == 3 for title in lab.status()["titles"]), 30), "a copy is missing")
    lab.stop(2)
    sh("mv", "fleet.archive", "away")
    need(lab.run("withdraw", "--fleet", "fleet", "recalled").code == 3, "the ban did not wait for the archive")
    lab.stop(0, 1)
    sh("mv", "away", "fleet.archive")
    lab.start(2)
    lab.must("continue-without", "--fleet", "fleet", 0, 1)
    need(until(lambda: lab.gets("game"), 30), "edge 2 does not serve")
    if lab.gets("recalled"):
        return True, "the withdrawn title is served"
    return (lab.root / "fleet/history-unconfirmed").exists(), "the title stays withdrawn"


verdict(*case(Lab()))
