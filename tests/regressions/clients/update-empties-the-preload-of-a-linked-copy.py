"""An update punches out its preload through a hard link, so another folder's copy of it turns to zeros.

1. A player preloads 2.0, and then copies the folder with `cp -al`. A tool that merges equal files does the same.
2. At the release, the first folder is updated, and then the second.

Expected: an install "changes nothing through a link" (G8), and after the release `get` fetches only the key (G15).
With CONTROL=1 the copy has no hard links.
"""

from pathlib import Path

from harness import CONTROL, MB, noise, sh, verdict
from harness.cases.clients import ext4, must_get, publish, start

lab = start()
ext4("1200M")
publish(lab, "kestrel-1.0", {"main.pak": noise(1, 100 * MB)})
must_get("kestrel-1.0", "disk/game")
publish(lab, "kestrel-2.0", {"main.pak": noise(2, 100 * MB)}, "--preload")
must_get("kestrel-2.0", "disk/game", "--preload")
sh("cp -a disk/game disk/copy")
(preload,) = Path("disk/copy").glob(".tidecast/*/title-*")
if not CONTROL:
    sh(f"ln -f {str(preload).replace('copy', 'game')} {preload}")
before = preload.read_bytes()
lab.admin("branch set kestrel kestrel-2.0")
must_get("kestrel-2.0", "disk/game")
after = preload.read_bytes()
lost = sum(before[at : at + MB] != after[at : at + MB] for at in range(0, len(before), MB))
words = must_get("kestrel-2.0", "disk/copy")
verdict(lost, f"{lost} MiB of the other folder's preload were changed. Its update: {words}")
