"""The only download below a link is given up, and `status --links` shows it as FAILED there. The edge that served it is
then drained and removed.

Expected: the link still has its failure, since "the totals of titles and links include an edge that is down or removed".

With CONTROL=1 another edge is removed.
"""

import json
import signal

from harness import CONTROL, MB, need, until, verdict
from harness.bridge import host
from harness.cases.operator import start_get
from harness.provider import Provider


def failures():
    """Those of the title, and those of the link."""
    status = json.loads(lab.run("status --fleet fleet --links --json", quiet=True).out)
    return status["titles"][0]["failed"], sum(it["failed"] for it in status["links"] if it["name"] == "street")


lab = Provider().found(4)
lab.set_map()
lab.title("game", 20 * MB)
get = start_get(lab, host("home", 200), "game", "--max-rate 2Mbit")
need(until(lambda: lab.status()["titles"][0].get("crowd", {}).get("delivered_bytes", {}).get("channel"), 20), "no data")
own = next(it["id"] for it in lab.status()["edges"] if it["report"]["stats"]["connections"])
get.send_signal(signal.SIGINT)
need(until(lambda: failures() == (1, 1), 20), "the failure was not counted")
until(lambda: False, 3)
gone = (own + 1) % 4 if CONTROL else own
lab.admin(f"drain {gone}")
lab.admin(f"remove-edge {gone}")
lab.stop(gone)
is_kept = until(lambda: failures() == (1, 1), 10)
lab.run("status --fleet fleet --links")
verdict(not is_kept, "the title has {} failed downloads, and its link has {}".format(*failures()))
