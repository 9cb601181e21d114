"""`put-back` on a nearly full disk leaves the pack as neither the build's nor the player's, and then refuses to go on.

1. A mod changes a pack of 70 MiB and adds 8 MiB to it. A repair keeps its pieces.
2. `put-back` runs with 300 kB free, and again once the player has made room.

Expected: the second one "gives the player's file again with no network" (M9).
With CONTROL=1 there is room from the start.
"""

from pathlib import Path

from harness import CONTROL, MB, noise, say, sh, verdict
from harness.cases.clients import ext4, leave, must_get, publish, start

pack = noise("pack", 70 * MB + 12345)
modded = noise("table", MB) + pack[MB:] + noise("assets", 8 * MB)
lab = start()
ext4("300M")
publish(lab, "kestrel-1.0", {"main.pak": pack})
must_get("kestrel-1.0", "disk/game")
file = Path("disk/game/main.pak")
file.write_bytes(modded)
must_get("kestrel-1.0", "disk/game")
lab.stop()
leave(50 * MB if CONTROL else 300_000)
lab.run("put-back disk/game main.pak.yours-1.pieces")
say("the pack is", {pack: "the build's", modded: "the player's"}.get(file.read_bytes(), "neither"))
sh("rm disk/other; sync -f disk")
again = lab.run("put-back disk/game main.pak.yours-1.pieces")
verdict(file.read_bytes() != modded, f"with room, put-back says: {again.text.strip()}")
