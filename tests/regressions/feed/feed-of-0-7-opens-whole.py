"""A lone edge of 0.7 (TIDECAST_0_7) stores a feed and a change, and is then upgraded.

Expected: both are there. CONTROL=1 restarts it with 0.7.
"""

import os

from harness import CONTROL, need, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
new, lab.program = lab.program, os.environ["TIDECAST_0_7"]
lab.init(1)
lab.bring_up(0)
set_map(lab, "first", "moved")
feed(lab, "10.1.0.1, first\n10.1.0.2, first\n10.1.0.3, first\n")
feed(lab, "10.1.0.2, moved\n10.1.0.3, -\n", "--changes")
lab.program = lab.program if CONTROL else new
links = []
for _ in range(2):
    lab.stop()
    lab.start(0)
    need(lab.is_ready(), "the edge is not ready")
    links.append([link_of(lab, f"10.1.0.{n}") for n in (1, 2, 3)])
verdict(links != [["first", "moved", "pool"]] * 2, f"after each of two starts, the homes are on {links}")
