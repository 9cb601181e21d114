"""A rollback to a build that is not served yet does not stop a live branch.

1. Live went from game-1 to game-2, and game-1 was withdrawn. (CONTROL=1 leaves the withdrawal out.)
2. The archive's disk fills. Publish game-1 again, and roll live back. Both exit 3.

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
        lab.admin("withdraw", "game-1")
    leave_room(0)
    lab.unconfirmed("publish", "game-1", "--name", "game-1", "--no-patches")
    lab.unconfirmed("branch", "back", "live")
    need(lab.installs("game-2"), "the fleet does not serve")
    got = lab.installs("live")
    return got is None, f"live gives {got}"


verdict(*case(Lab()))
