"""One unreadable sector in a file of 12 MiB stops no update.

Expected: the update fetches that piece, as it does in a file of over 64 MiB. The bug needs a kernel whose ext4
reads ahead in large folios. With CONTROL=1 the sector has wrong bytes instead.
"""

import os
import shutil
from pathlib import Path

from harness import CONTROL, MB, bug, fine, noise
from harness.disks import spoil, worn_disk
from harness.folders import differences, get, install, publish, up


def body():
    pack = noise("pack", 12 * MB)
    old, new = ({"game.bin": noise(it, 3 * MB + 5), "main.pak": noise((it,), MB) + pack[MB:]} for it in (1, 2))
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    with worn_disk(200 * MB):
        for offset in 6_673_931, 9_500_000, 7_900_000:
            install("kestrel-1.0", "disk/game", old, "--unicast-only")
            if CONTROL:
                with open("disk/game/main.pak", "r+b") as file:
                    file.seek(offset)
                    file.write(bytes(4096))
            else:
                spoil("disk/game/main.pak", offset)
            code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
            if code != 0 or differences("disk/game", new):
                bug(f"the folder has {sorted(os.listdir('disk/game'))}: {words}")
            shutil.rmtree("disk/game")
            Path("sectors").open("r+b").write(bytes(Path("sectors").stat().st_size))
    fine("each update finished")


up.start()
body()
