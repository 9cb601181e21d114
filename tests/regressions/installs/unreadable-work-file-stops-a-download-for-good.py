"""A paused download resumes though the first or last sector of its `.resume` can't be read.

The drive remaps the sector when it is written.
Expected: "damage to a file costs only what it hits". With CONTROL=1 the sector is overwritten with zeros instead.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.disks import spoil, worn_disk
from harness.folders import differences, end, get, start_get, up


def body():
    pack, record = noise("pack", 15 * MB + 99), Path("disk/pack.resume")
    Path("source").write_bytes(pack)
    up.admin("publish", "source", "--name", "pack")
    with worn_disk():
        for offset in 0, -1:
            first = start_get("pack", "disk/pack", "--unicast-only", "--max-rate", "1Mbit")
            while not (record.exists() and record.stat().st_size and Path("disk/pack.partial").stat().st_blocks > 64):
                need(first.poll() is None, "the first download has ended")
                time.sleep(0.05)
            first.send_signal(signal.SIGINT)
            end(first)
            whole = record.read_bytes()
            need(len(whole) % 4096, "the record ends with a whole sector")
            with record.open("r+b") as file:
                # A sector that was never written is never read.
                file.write(bytes(4096) if CONTROL else whole)
            if not CONTROL:
                spoil(record, offset)
            code, words = get("pack", "disk/pack", "--unicast-only")
            if code != 0 or differences("disk", {"pack": pack}):
                bug(f"with byte {offset} unreadable: {words}")
            Path("disk/pack").unlink()
    fine("it resumed")


up.start()
body()
