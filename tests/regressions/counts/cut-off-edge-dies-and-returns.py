"""Downloads are counted once though an edge is cut off from the others, killed, and started again.

The edge takes last reports that it can't copy, so their consoles repeat them elsewhere (CONTROL=1: it is not cut off).
The whole fleet then restarts, and one edge gets a new disk.

Expected: `status` counts the downloads that exited 0.
"""

import shutil
import signal
import time

from harness import CONTROL, need, sh, verdict
from harness.counting import Crowd, cut_off, miscount, start_fleet
from harness.lab import Lab


def case(lab):
    start_fleet(lab, 3)
    with Crowd([lab.program]) as crowd:
        if not CONTROL:
            cut_off(lab.host(0), f"{lab.host(1)}-{lab.host(2)}")
        time.sleep(8)
        lab.stop(0)
        sh("nft", "flush", "ruleset")
        lab.start(0)
        need(lab.is_ready(), "the edge did not return")
    if fault := miscount(lab, len(crowd.finished)):
        return True, fault
    lab.stop(how=signal.SIGTERM)
    lab.start(0, 1, 2)
    need(lab.is_ready(), "the fleet did not restart")
    lab.stop(1, how=signal.SIGTERM)
    shutil.rmtree("host-1/data")
    lab.bring_up(1)
    lab.stop(0, 2)
    fault = miscount(lab, len(crowd.finished))
    return bool(fault), fault or f"{len(crowd.finished)} downloads were counted"


verdict(*case(Lab()))
