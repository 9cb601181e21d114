"""Members of a swamped edge leave their channel when their own lines fade for 1.5 s, and don't come back.

One edge has 6,060 members. From 10 s on, busy loops leave its shard less CPU than they need. At 22 and 29 s the lines
of 60 whole consoles lose nine packets in ten for 1.5 s. No shared link is near full, the channel has no gap, and every
key comes in time. Admitted consoles are to keep their channels under overload, so none should wait 10 s for a block.

CONTROL=1 leaves the busy loops out. It needs three cores.
"""

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

run = Run("lines-fade-at-a-swamped-edge.toml", {0: 0})
run.wait_until(10)
if not CONTROL:
    run.start_loops(0, 10)
report, rows = run.finish()
channels = report["channels"]
say(f"The channel's longest gap was {channels['longest_gap_s']:.2f} s, and {channels['evictions']} lacked a key.")
need(channels["longest_gap_s"] < 1, "the channel stopped")
waits = sorted(round(row["longest_wait_s"], 1) for row in rows if row["crowd"] == "whole" and not row["evictions"])
say("The longest waits for a block, of those that had every key:", waits)
stopped = sum(it > 10 for it in waits)
verdict(stopped, f"{stopped} of 60 members got no block for over 10 s, and the worst for {waits[-1]:.0f} s")
