"""A `get` whose last check finds a changed block fetches it again, and must still count as one download.

Each sync takes 1.5 s, which leaves time to change the block (CONTROL=1: it is left alone).
"""

import time
from pathlib import Path

from harness import CONTROL, MB, PROGRAM, background, need, until, verdict
from harness.lab import Lab


def completed():
    return lab.status()["titles"][0]["completed"]


lab = Lab()
lab.init(1)
lab.bring_up(0)
lab.publish("game", size=MB)
slowly = "strace", "-f", "-o", "trace", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=1500000"
get = background([*slowly, PROGRAM, "get", "--fleet", "fleet", "--unicast-only", "game", "-o", "copy"], "get.log")
need(until(completed, 60, 0.02) and not Path("copy").exists(), "it was not caught before its check")
if not CONTROL:
    with open("copy.partial", "r+b") as file:
        file.write(b"changed")
need(get.wait() == 0, "the download failed")
time.sleep(1)
verdict(completed() != 1, f"one download finished, and status counts {completed()}")
