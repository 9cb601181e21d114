#!/usr/bin/env python3
"""In an outage, a rollback to a build that was put off does not stop the branch.

1. Live went from game-1 to game-2, and game-1 was put off. (CONTROL=1 leaves that out.)
2. The archive's disk fills. `branch set live game-1`, which also releases game-1, exits 3.

Expected (archive.md): downloads go on. Live gives game-2 or game-1.
"""

import os

from moving_lib import CONTROL, main, need, sh, until
from returning_lib import admin, installs, publish_build


def case(lab):
    def unconfirmed(*words):
        need(lab.run(*words, "--fleet", "fleet").code == 3, f"{words} did not exit 3")

    def leave_room(files):
        def resize():
            disk = os.statvfs("disk")
            return os.system(f"mount -o remount,nr_inodes={disk.f_files - disk.f_ffree + files} disk") == 0

        need(until(resize, 10), "can't resize the archive's disk")

    os.mkdir("disk")
    sh("mount", "-t", "tmpfs", "-o", "size=50m,nr_inodes=10000", "tmpfs", "disk")
    lab.init(1, "--archive", lab.root / "disk/archive")
    lab.bring_up(0)
    publish_build(lab, "game-1")
    admin(lab, "branch", "set", "live", "game-1")
    publish_build(lab, "game-2")
    admin(lab, "branch", "set", "live", "game-2")
    if not CONTROL:
        admin(lab, "reschedule", "game-1", "--release-in", "30d")
    leave_room(0)
    unconfirmed("branch", "set", "live", "game-1")
    need(installs(lab, "game-2"), "the fleet does not serve")
    got = installs(lab, "live")
    return got is None, f"live gives {got}"


main(case)
