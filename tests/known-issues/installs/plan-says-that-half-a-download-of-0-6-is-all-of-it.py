"""A plan says that nothing is left to download, though an install that 0.6 began has only half of its bytes.

1. Install a build of 250 MB with 0.6, and interrupt it after about 130 MB.
2. Ask for a plan with the new program, and then finish the install by unicast.

Expected: the plan gives about the bytes that are then downloaded (M12). With CONTROL=1 the new program begins it.
"""

import os
import signal
import time

from harness import CONTROL, MB, PROGRAM, bug, fine, need, noise
from harness.cases.installs import amount, fetched, must_get, publish, start, start_get

lab = start()
publish(lab, "kestrel-1.0", {f"data/{n}.pak": noise(n, 30 * MB) for n in range(8)})
program = PROGRAM if CONTROL else os.environ["TIDECAST_0_6"]
first = start_get("kestrel-1.0", "game/", "--unicast-only", "--max-rate", "100Mbit", program=program)
time.sleep(11)
first.send_signal(signal.SIGINT)
need(first.wait(30) != 0, "it ended before the interrupt")
planned = amount("download about {}", must_get("kestrel-1.0", "game/", "--dry-run"))
came = fetched(must_get("kestrel-1.0", "game/", "--unicast-only"))
seen = f"the plan named {planned} bytes, and {came} came"
if came - planned > 30 * MB:
    bug(seen)
fine(seen)
