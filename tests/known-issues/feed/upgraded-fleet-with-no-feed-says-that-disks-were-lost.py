"""A fleet of 0.7 (TIDECAST_0_7) that never had a feed starts again with this program, while one edge of three is down.

Expected: `network find` answers by the map, as with 0.7, and nothing says that disks were lost.
CONTROL=1 starts all three.
"""

import os
import time

from harness import CONTROL, PROGRAM, need, verdict
from harness.commands import last_line
from harness.feeds import set_map
from harness.lab import Lab

lab = Lab()
lab.program = os.environ["TIDECAST_0_7"]
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1")
lab.stop()
lab.program = PROGRAM
lab.start(*range(3 if CONTROL else 2))
need(lab.can_serve(60), "the fleet does not serve")
time.sleep(4)
lab.run("status --fleet fleet")
found = lab.run("network find 10.1.0.1 --fleet fleet")
verdict(found.code, f"`network find` exited {found.code}: {last_line(found)}")
