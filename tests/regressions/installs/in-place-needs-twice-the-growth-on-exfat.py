"""On exFAT, `get --in-place` lets a file grow by 20 MiB with 30 MiB free.

Expected: it needs "room only for the blocks that differ". With CONTROL=1, 45 MiB are free.
"""

from pathlib import Path

from harness import CONTROL, MB, bug, fine, noise
from harness.disks import card, leave
from harness.folders import differences, get, up


def body():
    old = noise("old", 10 * MB)
    new = old + noise("more", 20 * MB)
    Path("source").write_bytes(new)
    up.admin("publish", "source", "--name", "pack")
    with card():
        Path("card/pack").write_bytes(old)
        leave((45 if CONTROL else 30) * MB)
        code, words = get("pack", "card/pack", "--unicast-only", "--in-place")
        if code != 0 or differences("card", {"pack": new}):
            bug(f"it was not updated: {words}")
    fine("it was updated")


up.start()
body()
