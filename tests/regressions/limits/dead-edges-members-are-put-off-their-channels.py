"""Members of a dead edge lose their channel by finding a place at a busy one, though they hold its keys.

Three edges have 3,000 members each, and no console arrives after 7 s. One edge is killed at 20 s. Busy loops take most
of another's core for 2.5 s in every 4, so that it is at times full just after it has taken a handshake. A full shard is
to refuse only first joins, and a dead edge's members are to keep their channels, so nobody should leave one.

CONTROL=1 leaves the kill out. It needs four cores.
"""

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

run = Run("orphans-move.toml", {0: 0, 1: 1}, without=['"kill"'] if CONTROL else [], flags=["--console-logs"])
run.wait_until(18)
members, refused_before = run.on_channels, sum(it["joins_refused"] for it in run.stats().values())
need(members > 9100, f"only {members} consoles were on channels before the kill")
fewest, loops = members, []
for tenth in range(220, 420):
    if tenth % 40 == 20:
        loops = run.start_loops(1, 12)
    elif tenth % 40 == 5:
        run.stop_loops(loops)
    run.wait_until(tenth / 10)
    fewest = min(fewest, run.on_channels)
report, rows = run.finish()
refused, evictions = report["edges"]["joins_refused"] - refused_before, report["channels"]["evictions"]
say(f"The edges refused {refused} joins, and {evictions} consoles left for want of a key.")
# A block has 16 KiB, and all else that a member is sent in this run comes to under 30 kB.
fell_back = [row["console"] for row in rows if row["kind"] == "whole" and row["unicast_bytes"] > 60_000]
say("Whole consoles that fell back to unicast:", fell_back)
verdict(members - fewest > evictions and refused, f"up to {members - fewest} members at once were off their channels")
