"""Downloads stop for good at a swamped edge, though the fleet's other edges are idle.

Three edges have 3,000 members each, and 24 whole consoles with no multicast take a title that needs them 17 s. From
10 s on, busy loops leave one edge's shard less CPU than its members need. The other two edges have a core between them,
and use a tenth of it. Every one of the 24 should be complete at 60 s, as it is if that edge stops altogether.

CONTROL=1 leaves the busy loops out. FREEZE=1 stops the edge altogether in their place. It needs four cores.
"""

import os
import signal

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

run = Run("starved-edge.toml", {0: 0, 2: 0, 1: 1})
run.wait_until(10)
if os.environ.get("FREEZE"):
    os.kill(run.edges()[1], signal.SIGSTOP)
elif not CONTROL:
    run.start_loops(1, 22)
run.wait_until(40)
shares = run.shard_shares([0, 1, 2], 55)
say("From 40 to 55 s the shards ran and waited for a core:", {k: [round(x, 2) for x in v] for k, v in shares.items()})
need(sum(shares[0]) + sum(shares[2]) < 0.7, "the other edges were not idle")
report, rows = run.finish()
rows = [row for row in rows if row["crowd"] == "by-unicast"]
stuck = [row for row in rows if row["outcome"] != "complete"]
for row in stuck:
    say(f"{row['console']} has {row['unicast_bytes']} bytes, and had {row['refusals']} refusals.")
last = max(row["end_s"] for row in rows if row not in stuck)
verdict(stuck, f"{len(stuck)} of {len(rows)} consoles are not complete at 60 s, and the others were by {last:.0f} s")
