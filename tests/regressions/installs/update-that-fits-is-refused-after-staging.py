"""On ext4, an update that adds 25,000 files is given the room that it asks for, stages everything, and is refused.

Expected: the update finishes. With CONTROL=1 it gets 1 MiB more than it asked for.
"""

import os
import re

from harness import CONTROL, MB, bug, fine, need, noise
from harness.disks import leave, mount_ext4
from harness.folders import differences, get, install, publish, up


def body():
    old = {"a.pak": noise(1, 8 * MB), "g": b"x"}
    new = {**old, **{f"s/{n % 10}/{n}": b"%d" % n for n in range(25_000)}}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    mount_ext4()
    install("kestrel-1.0", "disk/game", old, "--unicast-only")
    leave(2 * MB, "disk")
    _, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    need(lacking := re.search(r"(\d+) more bytes", words), words)
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - (MB if CONTROL else 4096))
    code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    if code != 0 or differences("disk/game", new):
        bug(words)
    fine("it was updated")


up.start()
body()
