"""An update that drops 40,000 files passes its check of room, fills the disk with its journal, and names no figure.

1. Install 1.0, which has 40,000 loose files, on an ext4. 1.1 has one small pack in their place.
2. Leave one and a half times the room that the plan names. Update.

Expected: it fits (M12), or the error says how many more bytes it needs (G10) and the room is still free.
With CONTROL=1, 1.0 has 400 loose files.
"""

import re

from harness import CONTROL, MB, bug, fine, noise
from harness.cases.installs import amount, ext4, free, get, leave, must_get, publish, start

main = {"main.pak": noise(0, 20 * MB)}
loose = {f"assets/region-{n % 100}/object-number-{n}.json": b"%d" % n for n in range(400 if CONTROL else 40_000)}
lab = start()
publish(lab, "kestrel-1.0", main | loose)
publish(lab, "kestrel-1.1", main | {"assets.pak": noise(1, 1000)})
ext4("400M", "-N 60000")
must_get("kestrel-1.0", "disk/game", "--unicast-only")
leave(amount("need about {}", must_get("kestrel-1.1", "disk/game", "--dry-run")) * 3 // 2)
had = free()
code, text = get("kestrel-1.1", "disk/game", "--unicast-only")
if code and not re.search(r"\d{4,}", text):
    bug(f"{had} bytes were free, {free()} are now, and it says: {text.strip().splitlines()[-1]}")
fine("it fitted" if code == 0 else "it named a figure")
