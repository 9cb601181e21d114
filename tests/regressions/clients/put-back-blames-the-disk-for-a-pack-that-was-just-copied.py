"""`put-back` says that another program changed the pack, or that the disk is failing, if the pack is not yet written out.

1. A repair keeps the pieces of a modded pack. The player copies the game to another disk, and runs `put-back` there.

That ext4 has short extents, so that a pack of 70 MiB has more than four, as one of over 512 MiB has anywhere.
Expected: it gives the player's file again (M9).
With CONTROL=1 the copy is synced first.
"""

from pathlib import Path

from harness import CONTROL, MB, noise, sh, verdict
from harness.cases.clients import must_get, publish, start

pack = noise("pack", 70 * MB)
modded = noise("mod", MB) + pack[MB:]
lab = start()
publish(lab, "kestrel-1.0", {"main.pak": pack})
must_get("kestrel-1.0", "game")
Path("game/main.pak").write_bytes(modded)
must_get("kestrel-1.0", "game")
sh("truncate -s 200M image; mkfs.ext4 -q -b4096 -g2048 -O ^flex_bg image; mkdir disk; mount -o loop image disk")
sh("cp -a game disk/game" + "; sync -f disk" * CONTROL)
done = lab.run("put-back disk/game main.pak.yours-1.pieces")
verdict(Path("disk/game/main.pak").read_bytes() != modded, done.text.strip())
