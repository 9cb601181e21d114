"""In a fleet of 0.7 (TIDECAST_0_7), two edges lose their disks and are installed again with this program.

They take a change. All three then start together, and the one of 0.7, which has the feed, leads.

Expected: changes go on, and every confirmed line is in effect. CONTROL=1 upgrades that edge before it starts.
"""

import os
import shutil
import time
from pathlib import Path

from harness import CONTROL, PROGRAM, bug, need, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.program = old = os.environ["TIDECAST_0_7"]
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1")
feed(lab, "10.1.0.1, pon-1\n")
lab.stop()
for n in 1, 2:
    shutil.rmtree(f"host-{n}")
lab.program = PROGRAM
lab.install(1, 2)
lab.start(1, 2)
need(lab.can_serve(60), "two edges do not serve")
feed(lab, "10.1.0.2, pon-1\n", "--changes")
lab.stop()
lab.start(0, program=PROGRAM if CONTROL else old)
lab.start(1, 2)
need(lab.can_serve(60) and lab.status()["leader"] == 0, "edge 0 does not lead")
time.sleep(3)
Path("lines").write_text("10.1.0.3, pon-1\n")
job = lab.spawn("network feed lines --changes --fleet fleet")
time.sleep(10)
is_stuck = job.poll() is None
job.kill()
lab.finish(job)
lab.run("status --fleet fleet")
if is_stuck:
    bug("a change has not acted after 10 s")
time.sleep(2)
links = [link_of(lab, f"10.1.0.{n}") for n in (1, 2, 3)]
verdict(links != ["pon-1"] * 3, f"the homes are on {links}")
