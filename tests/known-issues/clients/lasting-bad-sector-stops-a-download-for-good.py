"""A sector of PATH.partial that a write does not mend fails every run, on a disk with room to spare.

1. A download of 30 MiB is interrupted, and a sector of PATH.partial goes bad for good, as on a worn card.
2. The same command is run four times.

Expected: "an unreadable sector in a paused download's files does not stop it" (D29).
With CONTROL=1 a write mends the sector.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need
from harness.cases.clients import end, get, start, start_get
from harness.disks import FOR_GOOD, UNTIL_WRITTEN, spoil, worn_disk

source = start().publish("file", size=30 * MB, options="")
with worn_disk():
    process = start_get("file", "disk/file", "--max-rate", "40Mbit")
    time.sleep(3)
    process.send_signal(signal.SIGINT)
    need(end(process)[0], "it was not interrupted")
    spoil("disk/file.partial", 100_000, UNTIL_WRITTEN if CONTROL else FOR_GOOD)
    for _ in range(4):
        code, words = get("file", "disk/file")
        if code == 0:
            need(Path("disk/file").read_bytes() == source.read_bytes(), "the file is wrong")
            fine("the download ended")
    bug(f"four runs failed, the last with: {words}")
