"""Downloads are counted once through a rolling upgrade from 0.6 (TIDECAST_0_6), by consoles of both releases.

One edge is stopped for its upgrade, and the others are killed (CONTROL=1: all are stopped).

Expected: `status` counts the downloads that exited 0, before the upgrade and during it, and after a restart too.
No byte counts twice, but one report of each console that moves can be missed, which here is a whole download.
"""

import os
import signal
import time

from harness import CONTROL, need, verdict
from harness.counting import Crowd, miscount, start_fleet
from harness.lab import Lab


def case(lab):
    new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
    start_fleet(lab, 3)
    old, lab.program = lab.program, new
    with Crowd([old, new]) as crowd:
        for n in range(3):
            lab.stop(n, how=signal.SIGTERM if CONTROL or n == 0 else signal.SIGKILL)
            lab.start(n)
            need(lab.is_ready(), "the upgrade failed")
            time.sleep(4)
    if fault := miscount(lab, len(crowd.finished), 0.9):
        return True, fault
    lab.stop(how=signal.SIGTERM)
    lab.start(0, 1, 2)
    need(lab.is_ready(), "the fleet did not restart")
    fault = miscount(lab, len(crowd.finished), 0.9)
    return bool(fault), fault or f"{len(crowd.finished)} downloads were counted"


verdict(*case(Lab()))
