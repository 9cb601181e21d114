"""An edge that stutters for 2 s while it sends a channel throws out every console that it has admitted.

Three edges are full, and more consoles queue. Twenty-four whole consoles with no multicast came first, and have places.
The sender is stopped five times for 300 ms within 2 s, as by a busy hypervisor. A console that is downloading is never
to be sent away, so none of the 24 should be refused. It is enough that the channel goes to another edge.

CONTROL=1 leaves the stops out. It needs two cores.
"""

import os
import signal
import time

from harness import CONTROL, say, verdict
from harness.cases.limits import Run

run = Run("sender-stutters.toml", {})
run.wait_until(15)
sender = run.edges()[max(run.stats().items(), key=lambda it: it[1]["channels_sending"])[0]]
for _ in range(0 if CONTROL else 5):
    os.kill(sender, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(sender, signal.SIGCONT)
    time.sleep(0.1)
run.wait_until(22)
say("Refusals by edge:", {edge: it["refusals_by_reason"] for edge, it in run.stats().items()})
report, rows = run.finish()
rows = [row for row in rows if row["crowd"] == "by-unicast"]
say("The longest waits for a block of the 24:", sorted(round(row["longest_wait_s"], 1) for row in rows))
refused = sum(row["refusals"] > 0 for row in rows)
verdict(refused, f"{refused} of 24 consoles that had places were refused, and had to find others")
