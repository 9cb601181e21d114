"""An edge that moves to a new address with its disk has its downloads and bytes counted once.

Drain an edge, give `replace-edge` its new address, and start the new folder on the old data_dir
(CONTROL=1: on an empty one).

Expected: `status` counts no more downloads than there were.
"""

import signal
import time

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab, log_end


def case(lab):
    def completed():
        return lab.status()["titles"][0]["completed"]

    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    for n in range(6):
        need(lab.gets("game", console=f"player-{n}"), "a download failed")
    need(until(lambda: completed() == 6, 20), "the downloads were not counted")
    time.sleep(2)
    old = max(lab.status()["edges"], key=lambda edge: edge["report"]["stats"]["delivered_bytes"])["id"]
    lab.must("drain", "--fleet", "fleet", old)
    lab.stop(old, how=signal.SIGTERM)
    lab.must("replace-edge", "--fleet", "fleet", old, lab.host(3))
    lab.install(3)
    if not CONTROL:
        sh("mv", "-T", f"host-{old}/data", "host-3/data")
    lab.start(3)
    until(lambda: lab.edges[3].poll() is not None or lab.status()["edges"][-1]["report"], 30)
    if lab.edges[3].poll() is not None:
        return False, log_end(3)
    need(lab.is_ready(), "the fleet did not become ready")
    count = completed()
    return count > 6, f"status counts {count} of 6 downloads"


verdict(*case(Lab()))
