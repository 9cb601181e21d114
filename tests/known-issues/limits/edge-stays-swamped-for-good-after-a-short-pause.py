"""An edge that carries its crowd calmly is paused for 4 s, and is still swamped and shut a minute later.

One edge has 8,500 consoles, 35% of them on relays. Busy loops leave its shard so much CPU that this crowd takes about
80% of it, which is less than the 85% up to which it admits. They do not change from 30 s on. Twelve whole consoles come
before the pause, and get data at once. Twelve more come 36 to 44 s after its end, and should too.

CONTROL=1 leaves the pause out. It needs three cores.
"""

import itertools
import os

from harness import CONTROL, need, say, verdict
from harness.cases.limits import Run

LOAD = float(os.environ.get("LOAD", "0.8"))
SHARD = 335
# The scheduler's weights, by niceness.
WEIGHTS = {0: 1024, 1: 820, 2: 655, 3: 526, 4: 423, 5: 335, 6: 272, 7: 215, 8: 172, 10: 110}

run = Run("full-edge-pauses.toml", {0: 0}, without=['"pause"'] if CONTROL else [])
run.wait_until(12)
loops = run.start_loops(0, 1) + run.start_loops(0, 1, 3)
run.wait_until(20)
needs, _ = run.shard_shares([0], 30)[0]
# The edge's other threads take about a twentieth of the core.
wanted = SHARD * (0.95 * LOAD / needs - 1)
mixes = [it for count in range(1, 5) for it in itertools.combinations_with_replacement(WEIGHTS, count)]
mix = min(mixes, key=lambda it: abs(sum(map(WEIGHTS.get, it)) - wanted) + 30 * len(it))
run.stop_loops(loops)
for niceness in mix:
    run.start_loops(0, 1, niceness)
has = 0.95 * SHARD / (SHARD + sum(map(WEIGHTS.get, mix)))
say(f"The crowd takes {needs:.3f} of a core, and the shard can now have {has:.3f}.")
run.wait_until(34)
before = run.shard_shares([0], 44)[0]
run.wait_until(92)
after = run.shard_shares([0], 102)[0]
say(f"The shard wanted a core {sum(before):.0%} of the time before 45 s, and {sum(after):.0%} from 92 to 102 s.")
say("Holders of passes at the end:", run.stats().get(0, {}).get("pass_holders"))
report, rows = run.finish()


def delays(crowd):
    return sorted(row["start_delay_s"] or float("inf") for row in rows if row["crowd"] == crowd)


say("Seconds to the first block, before:", [round(it, 1) for it in delays("before")])
say("Seconds to the first block, after:", [round(it, 1) for it in delays("after")])
need(delays("before")[8] < 3, "the edge was too full before the pause")
late = sum(it > 10 for it in delays("after"))
verdict(late > 6, f"{late} of 12 consoles that came 36 s or more after the pause had no data within 10 s")
