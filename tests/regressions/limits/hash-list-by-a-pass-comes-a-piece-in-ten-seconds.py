"""A console whose edge has died gets the hash list by its pass so slowly that it can't finish.

Thirty-six whole consoles join a title of 90 MB, which needs them 40 s, and other consoles fill the fleet. One edge is
killed before its consoles have the hash list, which is ten pieces. A running download needs no place, and a pass is to
bring a piece every 0.3 s, so all 36 should be complete by 50 s with no wait.

CONTROL=1 leaves the kill out. It needs two cores.
"""

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

report, rows = Run("edge-dies-before-the-hash-list.toml", {}, without=['"kill"'] if CONTROL else []).finish()
rows = [row for row in rows if row["crowd"] == "whole" and (row["start_delay_s"] or 99) < 3]
orphans = [row for row in rows if row["lost_edge"]]
need(CONTROL or len(orphans) >= 4, "too few consoles had joined at the edge that died")
for row in orphans:
    say(f"{row['console']} was {row['outcome']} at {row['end_s']:.0f} s, and waited {row['longest_wait_s']:.1f} s.")
late = [row for row in rows if row["outcome"] != "complete" or row["longest_wait_s"] > 5]
unfinished = sum(row["outcome"] != "complete" for row in late)
verdict(late, f"{len(late)} of {len(rows)} consoles waited over 5 s, and {unfinished} were not complete at 70 s")
