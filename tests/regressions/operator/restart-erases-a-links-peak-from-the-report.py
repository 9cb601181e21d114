"""A home downloads a title at about 100 Mbit/s while a slow download goes on elsewhere, as some always does on a release
day. After the first has ended, the edges are restarted one at a time with SIGTERM, and the operator runs `report`.

Expected: the link's peak is still there, or the report warns that it lacks something.

With CONTROL=1 no edge is restarted.
"""

import signal
import time

from harness import CONTROL, MB, ended, need, until, verdict
from harness.bridge import host
from harness.cases.operator import link_row, report, start_get
from harness.provider import Provider

lab = Provider().found(3)
lab.set_map()
lab.title("game", 100 * MB)
lab.title("other", 20 * MB)
neighbour = host("neighbour", 201)
for _ in range(30):
    if all(it["report"]["stats"]["connections"] for it in lab.status()["edges"]):
        break
    start_get(lab, neighbour, "other", "--unicast-only --max-rate 300kbit")
    time.sleep(0.3)
need(until(lambda: all(it["report"]["stats"]["connections"] for it in lab.status()["edges"]), 5), "an edge is idle")
need(ended(start_get(lab, host("home", 200), "game"), 60) == 0, "the download failed")
time.sleep(3)
for n in [] if CONTROL else range(3):
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n)
    need(lab.is_ready(), "the fleet is not ready")
time.sleep(3)
answer = report(lab, "game")
street = link_row(answer, "street")
peak, mean = (street["peak_bps"] or 0) / 1e6, street["unicast_peak_bps"] / 1e6
verdict(
    peak < mean / 2 and not answer["warnings"],
    f"the download had a mean of {mean:.0f} Mbit/s. Its link's peak is {peak:.1f}, with the warnings {answer['warnings']}",
)
