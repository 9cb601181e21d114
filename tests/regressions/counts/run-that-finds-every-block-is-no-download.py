"""A `get` that finds every block on its disk, as after a stop during its last check, is no second download.

CONTROL=1: there is no second run.
"""

import time

from harness import CONTROL, verdict
from harness.lab import Lab

lab = Lab()
lab.init(1)
lab.bring_up(0)
lab.publish("game")
for _ in range(1 if CONTROL else 2):
    lab.admin("get --console player --unicast-only game -o copy", quiet=True)
time.sleep(1)
completed = lab.status()["titles"][0]["completed"]
verdict(completed != 1, f"one download finished, and status counts {completed}")
