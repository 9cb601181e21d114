"""If a snapshot or a copy shares a preload's blocks, the update takes the old game apart and then fills the disk.

1. Install 1.0 on XFS, and preload 2.0, which adds a pack of 100 MiB and changes the program.
2. The folder is backed up with `cp -a`, which shares its blocks as a nightly snapshot does. 60 MiB are left free.
3. 2.0 is released. Update, twice if need be.

Expected: the update is refused for room with the old build unchanged (G10), or it ends well.
With CONTROL=1 the backup is made before the preload.
"""

from harness import CONTROL, MB, bug, fine, noise, sh
from harness.cases.installs import get, leave, must_get, publish, start
from harness.folders import differences

old = {"game.bin": noise(1, MB), "data/main.pak": noise("main", 40 * MB)}
new = {**old, "game.bin": noise(2, MB), "data/season-2.pak": noise("season", 100 * MB)}
lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-2.0", new, "--preload")
sh("truncate -s 500M image; mkfs.xfs -q image; mkdir disk; mount -o loop image disk")
must_get("kestrel-1.0", "disk/game", "--unicast-only")
if CONTROL:
    sh("cp -a --reflink=always disk/game disk/backup")
must_get("kestrel-2.0", "disk/game", "--unicast-only", "--preload")
if not CONTROL:
    sh("cp -a --reflink=always disk/game disk/backup")
leave(60 * MB)
lab.admin("branch set kestrel-live kestrel-2.0", quiet=True)
must_get("kestrel-live", "disk/game", "--dry-run")
for _ in range(2):
    code, text = get("kestrel-live", "disk/game", "--unicast-only")
    if not (lost := differences("disk/game", new if code == 0 else old)):
        fine("it was updated" if code == 0 else "it was refused with the old build whole")
bug(f"it failed twice, and the game lacks {lost}: {text.strip().splitlines()[-1]}")
