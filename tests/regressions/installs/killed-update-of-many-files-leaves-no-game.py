"""On ext4, an update that adds 25,000 files and only just fits is refused for room after a kill, with the game broken.

Expected: the next call finishes the update. With CONTROL=1 it is not killed.
"""

import os
import re
import time

from harness import CONTROL, MB, bug, fine, need, noise
from harness.disks import leave, mount_ext4
from harness.folders import differences, get, install, publish, start_get, up


def body():
    pack = noise(1, 40 * MB)
    old = {"a.pak": pack, "g": b"x"}
    new = {**old, "a.pak": b"abc" + pack, **{f"s/{n % 10}/{n}": b"%d" % n for n in range(25_000)}}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    mount_ext4()
    install("kestrel-1.0", "disk/game", old, "--unicast-only")
    room = os.statvfs("disk")
    leave(2 * MB, "disk")
    _, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    need(lacking := re.search(r"(\d+) more bytes", words), words)
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - 4096)
    if not CONTROL:
        update = start_get("kestrel-1.1", "disk/game", "--unicast-only")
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


up.start()
body()
