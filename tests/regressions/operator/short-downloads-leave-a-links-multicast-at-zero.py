"""Homes below one link each download a hotfix of 15 MB by multicast, one after another, for 15 s. Each takes under 2 s,
and it is each home's first download.

Expected: MULTICAST in `status --links` shows on average at least a third of their rate, and the peak in `report` at least half.

With CONTROL=1 the title has 100 MB, so that each download takes about 9 s.
"""

import json
import os
import time

from harness import CONTROL, MB, ended, need, verdict
from harness.bridge import host
from harness.cases.operator import link_row, report, start_get
from harness.provider import Provider

SIZE = (100 if CONTROL else 15) * MB
lab = Provider().found(3)
lab.set_map()
lab.title("hotfix", SIZE)
began, shown, homes = time.time(), [], 0
while time.time() < began + 15:
    homes += 1
    # Each home has its own disk, on which a console remembers its line.
    os.environ["TMPDIR"] = f"{lab.root}/disk-{homes}"
    os.mkdir(os.environ["TMPDIR"])
    get = start_get(lab, host(f"home{homes}", 200 + homes), "hotfix")
    while ended(get, 0.3) is None:
        links = json.loads(lab.run("status --fleet fleet --links --json", quiet=True).out)["links"]
        shown.append(sum(it["multicast_bps"] / 1e6 for it in links if it["name"] == "street"))
    need(get.returncode == 0, "a download failed")
mbit = 8 * SIZE * homes / (time.time() - began) / 1e6
time.sleep(3)
answer = report(lab, "hotfix")
need(list(answer["routes"]) == ["channel"], "they did not come by multicast")
peak = (link_row(answer, "street")["peak_bps"] or 0) / 1e6
mean = sum(shown) / len(shown)
verdict(
    mean < mbit / 3 or peak < mbit / 2,
    f"the link carried a mean of {mbit:.0f} Mbit/s. status showed a mean of {mean:.1f}, and the report's peak is {peak:.1f}",
)
