"""An update by two patches takes the old game apart, and only then runs out of inodes.

1. Publish 1.0, 1.1 and 1.2, each with a patch from the one before. Each shifts a pack and changes 4,000 scripts.
2. Install 1.0 on an ext4 that has plenty of bytes, and is then left with 6,000 free inodes.
3. Update to 1.2, twice if need be.

Expected: the update ends well, or it is refused with the old build unchanged (G10).
With CONTROL=1, 1.2 has a patch straight from 1.0.
"""

import os
from pathlib import Path

from harness import CONTROL, MB, bug, fine, noise, say
from harness.cases.installs import ext4, get, must_get, publish, start
from harness.folders import differences

PACK = noise("pack", 40 * MB)


def build(version):
    scripts = {f"scripts/{n % 20}/{n}.lua": f"script {n} of {version}".encode() for n in range(4000)}
    return {"data/main.pak": b"new asset" * int(version[-1]) + PACK, **scripts}


lab = start()
old, new = build("1.0"), build("1.2")
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", build("1.1"), "--from", "kestrel-1.0")
publish(lab, "kestrel-1.2", new, "--from", "kestrel-1.0" if CONTROL else "kestrel-1.1")
ext4("400M", "-N 12000")
must_get("kestrel-1.0", "disk/game", "--unicast-only")
Path("disk/other").mkdir()
for n in range(os.statvfs("disk").f_favail - 6000):
    Path(f"disk/other/{n}").touch()
must_get("kestrel-1.2", "disk/game", "--dry-run")
for _ in range(2):
    code, text = get("kestrel-1.2", "disk/game", "--unicast-only")
    if code == 0 and not differences("disk/game", new):
        fine("it was updated")
    if not (lost := differences("disk/game", old)):
        fine("it was refused with the old build whole")
    say(f"{len(lost)} files of the old build are gone")
get("kestrel-1.0", "disk/game", "--unicast-only")
bug(f"it failed twice, with {len(lost)} files of the old build gone: {text.strip().splitlines()[-1]}")
