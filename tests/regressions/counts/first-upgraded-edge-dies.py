"""What the only upgraded edge of a fleet of 0.6 (TIDECAST_0_6) has counted outlasts its death and its disk.

CONTROL=1: it stays at 0.6.
"""

import os
import shutil
import signal
import time

from harness import CONTROL, bug, need, verdict
from harness.counting import Crowd, miscount, start_fleet
from harness.lab import Lab

lab = Lab()
new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
start_fleet(lab, 3)
old, lab.program = lab.program, new
lab.stop(0, how=signal.SIGTERM)
lab.start(0, program=old if CONTROL else new)
need(lab.is_ready(), "the upgrade failed")
with Crowd([old], consoles=8) as crowd:
    time.sleep(4)
time.sleep(1)
lab.stop(0)
if fault := miscount(lab, len(crowd.finished)):
    bug(f"with the edge dead, {fault}")
shutil.rmtree("host-0/data")
lab.bring_up(0)
lab.reinstall_in_turn(1, 2)
fault = miscount(lab, len(crowd.finished))
verdict(fault, fault or f"{len(crowd.finished)} downloads were counted")
