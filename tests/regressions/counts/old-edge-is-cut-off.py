"""In a half-upgraded fleet, the downloads of an edge of 0.6 (TIDECAST_0_6) count once though it is cut off for a while.

CONTROL=1: it is not cut off.
"""

import os
import signal
import time

from harness import CONTROL, need, sh, verdict
from harness.counting import Crowd, cut_off, miscount, start_fleet
from harness.lab import Lab

lab = Lab()
new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
start_fleet(lab, 3)
old, lab.program = lab.program, new
for n in 1, 2:
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n)
    need(lab.is_ready(), "the upgrade failed")
with Crowd([old]) as crowd:
    for _ in range(2):
        if not CONTROL:
            cut_off(lab.host(0), f"{lab.host(1)}-{lab.host(2)}")
        time.sleep(6)
        sh("nft flush ruleset")
        time.sleep(6)
fault = miscount(lab, len(crowd.finished), 0.9)
verdict(fault, fault or f"{len(crowd.finished)} downloads were counted")
