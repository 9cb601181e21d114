"""A full disk is asked for a little room, and then for far more, if a file of the game is missing.

1. Install 1.0, and delete a pack of 60 MiB from it. Leave 1 MiB free.
2. Update to 1.1, whose patch has 2 MiB. Free what the error asks for and 1 MiB more, and update again.

Expected: the error says how many more bytes the update needs (G10), so the second try fits.
With CONTROL=1 the pack is not deleted.
"""

import os
import re

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.installs import ext4, free, get, leave, must_get, publish, start

old = {"main.pak": noise(1, 80 * MB), "videos.pak": noise(2, 60 * MB)}
lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", {**old, "map.pak": noise(3, 2 * MB)})
ext4("400M")
must_get("kestrel-1.0", "disk/game", "--unicast-only")
if not CONTROL:
    os.remove("disk/game/videos.pak")
leave(MB)
code, text = get("kestrel-1.1", "disk/game", "--unicast-only")
need(asked := re.search(r"(\d+) more bytes", text), "it was not refused for room")
leave(free() + int(asked[1]) + MB)
code, text = get("kestrel-1.1", "disk/game", "--unicast-only")
if code:
    bug(f"it asked for {asked[1]} bytes, and once it had them: {text.strip().splitlines()[-1]}")
fine("it asked once")
