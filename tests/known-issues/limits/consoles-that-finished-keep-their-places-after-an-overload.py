"""Consoles that finish while their edge is swamped keep their places for 80 s, so the overload outlasts its cause.

6,000 consoles fill an edge's places, and all finish and exit while busy loops starve it, from 10 to 38 s. From 50 s on,
3,512 more come to that edge, which then has a whole core and no console. All should have data within 10 s.

CONTROL=1 leaves the busy loops out. It needs three cores.
"""

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

run = Run("finish-in-overload.toml", {0: 0})
run.wait_until(10)
loops = [] if CONTROL else run.start_loops(0, 12)
run.wait_until(38)
run.stop_loops(loops)
run.wait_until(48)
stats = run.stats()[0]
say(f"At 48 s the edge shows {stats['connections']} consoles and {stats['members']} members.")
report, rows = run.finish()
first = [row for row in rows if row["crowd"] == "first"]
need(all(row["outcome"] == "complete" and row["end_s"] < 46 for row in first), "the first crowd did not finish in time")
say(f"The last of the first crowd had finished at {max(row['end_s'] for row in first):.0f} s.")
late = [row for row in rows if row["crowd"] != "first" and (row["start_delay_s"] or 99) > 10]
whole = sum(row["kind"] == "whole" for row in late)
verdict(late, f"{len(late)} of 3,512 newcomers, and {whole} of the 12 whole ones, had no data within 10 s")
