#!/usr/bin/env python3
"""A rollback does not hold a build that was published in an outage with no hold.

1. The archive's disk fills. Publish game-2 with a release time of now.
2. Move live to it, and back. (CONTROL=1 leaves this out.) The archive returns.

Expected (studios.md): after a rollback, players can still ask for the build by name.
"""

import os
from pathlib import Path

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
    leave_room(0)
    os.mkdir("game-2")
    Path("game-2/version").write_text("game-2")
    unconfirmed("publish", "game-2", "--name", "game-2", "--no-patches", "--release-in", "0s")
    if not CONTROL:
        unconfirmed("branch", "set", "live", "game-2")
        unconfirmed("branch", "back", "live")
    leave_room(1000)
    need(until(lambda: lab.run("branch", "set", "live", "game-1", "--fleet", "fleet").code == 0, 60), "no archive")
    need(installs(lab, "live") == "game-1", "the fleet does not serve")
    got = installs(lab, "game-2")
    return got is None, f"the name game-2 gives {got}"


main(case)
