#!/usr/bin/env python3
"""On ext4, an update that adds 25,000 files and only just fits is refused for room after a kill, with the game broken.

Expected: the next call finishes the update. With CONTROL=1 it is not killed.
"""

import os
import re
import time
from pathlib import Path

from folders_lib import CONTROL, MB, bug, differences, fine, get, install, main, mount, need, noise, publish, sh
from folders_lib import start_get as start


def body():
    pack = noise(1, 40 * MB)
    old = {"a.pak": pack, "g": b"x"}
    new = {**old, "a.pak": b"abc" + pack, **{f"s/{n % 10}/{n}": b"%d" % n for n in range(25_000)}}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    sh("truncate", "-s", "240M", "image")
    sh("mkfs.ext4", "-q", "-b4096", "-m0", "-N", "50000", "image")
    mount("image", "disk", "-o", "loop")
    install("kestrel-1.0", "disk/game", old, "--unicast-only")
    room = os.statvfs("disk")
    Path("disk/other").write_bytes(bytes(room.f_bavail * room.f_frsize - 2 * MB))
    _, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    need(lacking := re.search(r"(\d+) more bytes", words), words)
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - 4096)
    if not CONTROL:
        update = start("kestrel-1.1", "disk/game", "--unicast-only")
        while update.poll() is None and room.f_ffree - os.statvfs("disk").f_ffree < 15_000:
            time.sleep(0.005)
        update.kill()
        need(update.wait() == -9, "it ended before the kill")
    for _ in range(2):
        code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
        if code == 0 and not differences("disk/game", new):
            fine("it was finished")
    if lost := differences("disk/game", old):
        bug(f"the game lacks {lost}: {words}")
    fine("it was refused with the old build whole")


main(body)
