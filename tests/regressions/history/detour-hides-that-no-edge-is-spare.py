"""`status --wait` called a fleet ready though one edge's stop ended its service.

Cut the path between the leader and one of two followers (CONTROL=1: don't). If the fleet is ready, stop the third.

Expected: a ready fleet has an edge to spare.
"""

import signal
import time

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    def view(edge):
        return lab.status()["edges"][edge]["report"]["fleet"]

    lab.init(3)
    lab.bring_up(0, 1, 2)
    leader = view(0)["leader"]
    far, middle = (leader + 1) % 3, (leader + 2) % 3
    if not CONTROL:
        sh("ip", "rule", "add", "pref", 100, "lookup", "local")
        sh("ip", "rule", "del", "pref", 0)
        for one, other in ((leader, far), (far, leader)):
            sh("ip", "rule", "add", "pref", 10, "from", lab.host(one), "to", lab.host(other), "blackhole")
        need(until(lambda: far not in view(leader)["reachable"], 30), "the path was not cut")
        time.sleep(5)
    if lab.run("status", "--fleet", "fleet", "--wait", "8s").code:
        return False, "the fleet is not called ready"
    lab.stop(middle, how=signal.SIGTERM)
    time.sleep(5)
    if lab.can_serve(15):
        return False, "the fleet serves"
    return True, "the fleet was ready, and stopped with one edge"


verdict(*case(Lab()))
