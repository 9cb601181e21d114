"""A preload can never go on once the sector of its mark can't be read, though the drive would remap that at a write.

1. A preload of 20 MiB is interrupted, and the one sector of `.tidecast/BUILD/preload` becomes unreadable.
2. The same command is run three times.

Expected: "an unreadable sector in a paused download's files does not stop it" (D29).
With CONTROL=1 the sector is one of the download's own.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.clients import end, get, must_get, publish, start, start_get
from harness.disks import spoil, worn_disk

lab = start()
old = {"main.pak": noise("pack", 5 * MB)}
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-2.0", {**old, "season-2.pak": noise("season", 20 * MB)}, "--preload")
with worn_disk():
    must_get("kestrel-1.0", "disk/game")
    process = start_get("kestrel-2.0", "disk/game", "--preload", "--max-rate", "30Mbit")
    time.sleep(3)
    process.send_signal(signal.SIGINT)
    need(end(process)[0], "it was not interrupted")
    spoil(next(Path("disk/game/.tidecast").glob("*/*.partial" if CONTROL else "*/preload")), 0)
    for _ in range(3):
        code, words = get("kestrel-2.0", "disk/game", "--preload")
        if code == 0:
            fine("the preload ended")
    bug(f"three runs failed, the last with: {words}")
