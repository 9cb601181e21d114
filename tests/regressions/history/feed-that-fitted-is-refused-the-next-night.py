"""An edge's `ulimit` is the least that it needs, plus the 90 MB that the manual gives for the largest feed.
It takes a feed of that size, and is then sent the same feed again.

Expected: the repeat is taken too. CONTROL=1 runs the edge with no limit.
"""

import os

from harness import CONTROL, verdict
from harness.cases.history import write_homes
from harness.feeds import set_map
from harness.lab import Lab

lab = Lab()
lab.init(1)
if not CONTROL:
    limit = ((256 + 40) << 20) + 90_000_000
    lab.wrappers = {0: ["taskset", "-c", min(os.sched_getaffinity(0)), "prlimit", f"--as={limit}"]}
lab.bring_up(0)
set_map(lab, "street")
write_homes("homes", 4_700_000, "street")
codes = [lab.run("network feed --fleet fleet homes").code for _ in range(2)]
verdict(codes[0] != codes[1], f"the same feed exited {codes[0]} and then {codes[1]}")
