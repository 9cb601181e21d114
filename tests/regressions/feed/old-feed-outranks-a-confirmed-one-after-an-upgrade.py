"""A leader of 0.7 (TIDECAST_0_7) that follows an upgraded one numbers a whole feed as if it were from a later group.

1. An upgraded edge has led, and then one of 0.7 takes a whole feed. (CONTROL=1 sends none.) Every edge is then upgraded.
2. Within a minute, two edges lose their disks in a power cut. They start, and the operator sends a new whole feed.
3. The third edge boots.

Expected: the new feed stands, since it was confirmed.
"""

import os
import shutil
import signal
import time

from harness import CONTROL, PROGRAM, need, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
old = os.environ["TIDECAST_0_7"]
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
lab.stop()
lab.start(0, 1, program=old)
need(lab.can_serve(30), "the edges of 0.7 do not serve")
lab.start(2)
need(lab.is_ready() and lab.status()["leader"] != 2, "no edge of 0.7 leads")
if not CONTROL:
    feed(lab, "10.1.0.1, old\n")
for n in 0, 1:
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n, program=PROGRAM)
    need(lab.is_ready(), "the fleet is not ready")
time.sleep(1)

lab.stop()
for n in 0, 1:
    shutil.rmtree(f"host-{n}")
lab.install(0, 1)
lab.start(0, 1)
need(lab.can_serve(60), "two edges do not serve")
feed(lab, "10.1.0.1, new\n10.1.0.2, new\n")
need(link_of(lab, "10.1.0.1") == "new", "the new feed is not in effect")
lab.start(2)
need(lab.is_ready(), "the fleet is not ready")
time.sleep(4)
links = [link_of(lab, f"10.1.0.{n}") for n in (1, 2)]
verdict(links != ["new", "new"], f"the homes are on {links}")
