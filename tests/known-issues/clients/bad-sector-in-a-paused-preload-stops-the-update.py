"""A lasting bad sector in a preload that was not finished fails every update to that build.

1. A preload of 20 MiB is interrupted, and a sector of it goes bad for good, as on a worn card.
2. The build is released, and the update is run three times.

Expected: "an unreadable sector in a paused download's files does not stop it" (D29), and one damaged byte costs
about 3 MB (G7). It does so in a preload that was finished, which is what CONTROL=1 plays.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.clients import end, get, must_get, publish, start, start_get
from harness.disks import FOR_GOOD, spoil, worn_disk
from harness.folders import differences

lab = start()
old = {"main.pak": noise("pack", 5 * MB)}
new = {**old, "season-2.pak": noise("season", 20 * MB)}
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-2.0", new, "--preload")
with worn_disk():
    must_get("kestrel-1.0", "disk/game")
    process = start_get("kestrel-2.0", "disk/game", "--preload", "--max-rate", "30Mbit")
    if not CONTROL:
        time.sleep(3)
        process.send_signal(signal.SIGINT)
    need(bool(end(process)[0]) != CONTROL, "the preload did not end as planned")
    spoil(max(Path("disk/game/.tidecast").glob("*/title-*"), key=lambda it: it.stat().st_size), 3 * MB, FOR_GOOD)
    lab.admin("branch set kestrel kestrel-2.0")
    for _ in range(3):
        code, words = get("kestrel", "disk/game")
        if code == 0:
            need(not differences("disk/game", new), "the game is wrong")
            fine("the update ended")
    bug(f"three runs failed, the last with: {words}")
