"""A studio publishes three held builds, each a small change to the last. No player ever asks for any of them.

Expected: `status`, the studio's `watch` and `report` count no finished download.

With CONTROL=1 the builds are published with `--no-patches`, so that `publish` reads nothing of the earlier ones.
"""

import json
import time

from harness import CONTROL, MB, background, need, noise, sh, until, verdict
from harness.cases.operator import page, report
from harness.folders import write
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-studio kestrel --dir ci")
for version in 1, 2, 3:
    packs = {f"{n}.pak": noise(n, 2 * MB) + noise((n, version * (n % 3 == 0)), 100_000) for n in range(8)}
    write("out", packs)
    lab.must(f"publish --fleet ci out --name kestrel-{version} --hold {'--no-patches' * CONTROL}", quiet=True)
time.sleep(3)
lab.run("status --fleet ci")
counted = sum(it["completed"] for it in json.loads(lab.admin("status --json", quiet=True).out)["titles"])
background([lab.program, "watch", "--fleet", "ci"], "watch.log")
need(until(lambda: "titles" in sh("curl -s http://127.0.0.1:9434/figures.json", check=False), 15), "no page")
watched = sum(it["completed"] for it in page()["titles"])
reported = report(lab, "kestrel-1")["downloads"]
verdict(
    counted or watched or reported,
    f"no build has been released. status counts {counted} finished downloads, watch {watched}, "
    f"and the report of the first build {reported}",
)
