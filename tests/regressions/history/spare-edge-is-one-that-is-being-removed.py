"""`status --wait` does not count on an edge that is being removed.

1. Five edges. In an outage of the archive, `remove-edge 4` exits 3 (CONTROL=1: it is not run). Edge 3 dies.
2. `status --wait` exits 0. Edge 2 stops, and the archive returns.

Expected (`status --help`): it exits 0 only if, with some edges down, "it could lose another". `drain` would refuse.
"""

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(5)
    lab.bring_up(*range(5))
    sh("mv", "fleet.archive", "away")
    need(until(lambda: lab.status()["archive_fault"], 30), "nobody misses the archive")
    if not CONTROL:
        need(lab.run("remove-edge", "--fleet", "fleet", 4).code == 3, "the removal did not wait for the archive")
    lab.stop(3)
    if lab.run("status", "--fleet", "fleet", "--wait", "10s").code != 0:
        return False, "the fleet is not called ready"
    lab.stop(2)
    sh("mv", "away", "fleet.archive")
    until(lambda: not lab.status()["unconfirmed"] and not lab.status()["archive_fault"], 15)
    if until(lambda: not lab.status()["can_serve"], 8) and not lab.can_serve(15):
        return True, "it was called ready, and the loss of one more edge stopped it"
    return False, "it was ready, and could lose another"


verdict(*case(Lab()))
