"""Three homes without multicast download from a relay at the link `north`. Their own link, `street`, is below that, has
a rate of 100 Mbit/s in the map, and carries every byte. The script measures what their ports receive.

Expected: `report` gives `street` a peak of at least half of that, and `watch` shows it as that much in use.

With CONTROL=1 the map has no relay, so the same bytes come down the same link from the edges.
"""

import time
from pathlib import Path

from harness import CONTROL, MB, ended, need, sh, verdict
from harness.bridge import host, without_multicast
from harness.cases.operator import link_row, page, received_bytes, report, start_get, start_watch
from harness.provider import Provider

lab = Provider().found(3)
if not CONTROL:
    lab.add_relay("relay", 130)
lab.set_map()
Path("map.toml").write_text(Path("map.toml").read_text().replace('"5Gbit"', '"100Mbit"'))
lab.admin("network set map.toml")
lab.title("game", 70 * MB)
if not CONTROL:
    lab.start_relay("relay")
    lab.await_relay("relay")
start_watch(lab)
homes = [without_multicast(host(f"home{n}", 200 + n)) for n in range(3)]
for home in homes:
    sh(f"bridge link set dev p-{home} mcast_flood off")
downloads = [start_get(lab, home, "game", "--unicast-only") for home in homes]
time.sleep(6)
before, began, in_use = sum(map(received_bytes, homes)), time.time(), 0
for _ in range(8):
    time.sleep(1)
    in_use = max([in_use, *(it["fill"] for it in page()["fleet"]["links"] if it["name"] == "street")])
mbit = 8 * (sum(map(received_bytes, homes)) - before) / (time.time() - began) / 1e6
lab.run("status --fleet fleet --links")
need(all(ended(it, 90) == 0 for it in downloads) and mbit > 30, f"the downloads failed, at {mbit:.0f} Mbit/s")
time.sleep(3)
peak = (link_row(report(lab, "game"), "street")["peak_bps"] or 0) / 1e6
verdict(
    peak < mbit / 2 or 100 * in_use < mbit / 2,
    f"street carried {mbit:.0f} of its 100 Mbit/s. The report's peak is {peak:.1f}, and watch had {in_use:.0%} in use",
)
