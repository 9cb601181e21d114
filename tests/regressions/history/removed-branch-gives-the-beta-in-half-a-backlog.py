#!/usr/bin/env python3
"""A branch that was removed gives nothing, though the archive has only its move.

1. game-2 is out on a private beta. The archive's disk fills. A new branch, demo, is set to game-2 by mistake,
   and removed. Other changes come between the two. (CONTROL=1 gives the archive room for all of them.)
2. The archive gets room for some of the backlog.

Expected (bug 723): an edge serves what is confirmed, less what any later entry takes away.
"""

import os
from pathlib import Path

from moving_lib import CONTROL, main, need, sh, until
from returning_lib import admin, publish_build, titles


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
    publish_build(lab, "game-2", "--hold")
    publish_build(lab, "other-1", "--hold")
    admin(lab, "branch", "set", "beta", "game-2")
    held = titles(lab)["other-1"]["release_at"]
    Path("token").write_text(lab.must("token", "--fleet", "fleet", "--title", "demo", "player", quiet=True).out)
    leave_room(0)
    unconfirmed("branch", "set", "demo", "game-2")
    for _ in range(20):
        unconfirmed("reschedule", "other-1", "--release-in", "0s")
    unconfirmed("branch", "remove", "demo")
    leave_room(1000 if CONTROL else 20)
    need(until(lambda: titles(lab)["other-1"]["release_at"] != held, 40), "nothing was confirmed")
    if CONTROL:
        admin(lab, "branch", "set", "live", "game-1")
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only", "--timeout", "8s"
    if lab.run("get", "demo", "-o", "game", *player).code == 0:
        return True, f"a player of the removed branch has installed {Path('game/version').read_text()}"
    return False, "the removed branch gives nothing"


main(case)
