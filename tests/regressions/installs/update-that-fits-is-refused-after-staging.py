#!/usr/bin/env python3
"""On ext4, an update that adds 25,000 files is given the room that it asks for, stages everything, and is refused.

Expected: the update finishes. With CONTROL=1 it gets 1 MiB more than it asked for.
"""

import os
import re
from pathlib import Path

from folders_lib import CONTROL, MB, bug, differences, fine, get, install, main, mount, need, noise, publish, sh


def body():
    old = {"a.pak": noise(1, 8 * MB), "g": b"x"}
    new = {**old, **{f"s/{n % 10}/{n}": b"%d" % n for n in range(25_000)}}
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
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - (MB if CONTROL else 4096))
    code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    if code != 0 or differences("disk/game", new):
        bug(words)
    fine("it was updated")


main(body)
