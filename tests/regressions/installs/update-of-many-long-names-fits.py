"""On ext4, an update that adds 25,000 files with long names fits in the room that it asks for.

Expected: it finishes, or is refused with the old build whole. With CONTROL=1 the names are
short. NAME sets how many hex digits each name has, and TAKEN how many bytes another program takes during staging.
"""

import os
import re
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.disks import leave, mount_ext4
from harness.folders import differences, get, install, publish, start_get, up

NAME, TAKEN = 16 if CONTROL else int(os.environ.get("NAME", 160)), int(os.environ.get("TAKEN", 0))


def body():
    old = {"a.pak": noise(1, 8 * MB), "z.exe": b"old"}
    added = {f"s/{n % 10}/{noise(n, NAME // 2).hex()}": b"%d" % n for n in range(25_000)}
    new = {**old, "z.exe": b"new", **added}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    mount_ext4()
    install("kestrel-1.0", "disk/game", old, "--unicast-only")
    room = os.statvfs("disk")
    leave(20 * MB, "disk")
    _, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    need(lacking := re.search(r"(\d+) more bytes", words), words)
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - 4096)
    update = start_get("kestrel-1.1", "disk/game", "--unicast-only")
    while update.poll() is None and room.f_ffree - os.statvfs("disk").f_ffree < 15_000:
        time.sleep(0.005)
    Path("disk/more").write_bytes(bytes(TAKEN))
    print(update.communicate()[0][-300:])
    if not differences("disk/game", old):
        fine("it was refused with the old build whole")
    code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    if code == 0 and not differences("disk/game", new):
        fine(f"it was updated, with {os.statvfs('disk').f_bavail * 4096} bytes free")
    lacks = [len(differences("disk/game", it)) for it in (old, new)]
    bug(f"the folder lacks {lacks[0]} files of the old build and {lacks[1]} of the new: {words}")


up.start()
body()
