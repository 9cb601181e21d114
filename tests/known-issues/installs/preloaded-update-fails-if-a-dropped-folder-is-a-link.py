"""A preloaded update fails every time if the player has linked a folder that the new build no longer has.

1. Install 1.0. The player moves its `videos` to another disk, and leaves a link.
2. 2.0 has those files in `movies`, and no `videos`. Preload it, release it, and update twice.

Expected: the update ends well and leaves the link alone, since the new build does not use its name (G8, G15). So it
does with no preload, which is what CONTROL=1 shows.
"""

import os

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.installs import get, must_get, publish, start
from harness.folders import differences

videos = {f"{n}.bik": noise(n, 2 * MB) for n in range(3)}
old, new = (
    {"main.pak": noise("pack", 20 * MB), **{f"{it}/{name}": video for name, video in videos.items()}}
    for it in ("videos", "movies")
)
lab = start()
publish(lab, "kestrel-1.0", old)
must_get("kestrel-1.0", "game", "--unicast-only")
os.rename("game/videos", "elsewhere")
os.symlink(os.path.abspath("elsewhere"), "game/videos")
publish(lab, "kestrel-2.0", new, "--preload")
if not CONTROL:
    must_get("kestrel-2.0", "game", "--unicast-only", "--preload")
lab.admin("branch set kestrel-live kestrel-2.0", quiet=True)
for options in [], ["--full-check"]:
    code, text = get("kestrel-live", "game", "--unicast-only", *options)
    if code == 0 and not differences("game", new):
        need(not differences("elsewhere", videos), "the videos were changed")
        fine("it was updated")
bug(f"each try ends with: {text.strip().splitlines()[-1]}")
