"""In an outage, a rollback to a build that was put off does not stop the branch.

1. Live went from game-1 to game-2, and game-1 was put off. (CONTROL=1 leaves that out.)
2. The archive's disk fills. `branch set live game-1`, which also releases game-1, exits 3.

Expected (archive.md): downloads go on. Live gives game-2 or game-1.
"""

from harness import CONTROL, need, verdict
from harness.lab import Lab
from harness.outages import init_with_small_archive, leave_room


def case(lab):
    init_with_small_archive(lab, 1)
    lab.bring_up(0)
    lab.publish_build("game-1")
    lab.admin("branch", "set", "live", "game-1")
    lab.publish_build("game-2")
    lab.admin("branch", "set", "live", "game-2")
    if not CONTROL:
        lab.admin("reschedule", "game-1", "--release-in", "30d")
    leave_room(0)
    lab.unconfirmed("branch", "set", "live", "game-1")
    need(lab.installs("game-2"), "the fleet does not serve")
    got = lab.installs("live")
    return got is None, f"live gives {got}"


verdict(*case(Lab()))
