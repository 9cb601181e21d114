"""A removal of a branch and a rollback outlast `continue-without`, if the fleet's own folder made them.

1. With edge 2 off and the archive away, remove `beta`, roll `live` back, and withdraw `recalled`.
   Each exits 3, and is in force.
2. Lose edges 0 and 1, bring the archive and edge 2 back, and go on without the two.

Expected: all three stay in force, since the folder "hands on the bans that it has seen wait for the archive".
CONTROL=1 lets edge 2 hear the changes.
"""

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("recalled")
    for build, branch in ("game-1", "live"), ("game-2", "live"), ("game-3", "beta"):
        lab.publish_build(build, "--hold")
        lab.admin("branch", "set", branch, build)
    need(until(lambda: all(len(it["held_by"]) == 3 for it in lab.status()["titles"]), 30), "a copy is missing")
    if not CONTROL:
        lab.stop(2)
    sh("mv", "fleet.archive", "away")
    for words in ("branch", "remove", "beta"), ("branch", "back", "live"), ("withdraw", "recalled"):
        need(lab.run(*words, "--fleet", "fleet").code == 3, f"{words} did not wait for the archive")
    need((lab.installs("live"), lab.installs("beta")) == ("game-1", None), "the changes are not in force")
    lab.stop()
    sh("mv", "away", "fleet.archive")
    lab.start(2)
    lab.admin("continue-without", 0, 1)
    live = until(lambda: lab.installs("live"), 30)
    need(live and not lab.gets("recalled"), "edge 2 does not serve, or was offered nothing")
    beta = lab.installs("beta")
    return (live, beta) != ("game-1", None), f"live gives {live}, and the removed beta gives {beta}"


verdict(*case(Lab()))
