"""The archive's return stopped a fleet that served, and `continue-without` then refused as "the fleet has a quorum".

1. Three edges. In an outage of the archive, `remove-edge 2` exits 3 (CONTROL=1: it is not run, and edge 2 dies with
   edge 1). The operator keeps edge 2 running, as told.
2. Edge 1 is lost for good. Edges 0 and 2 go on serving, until the archive returns.
3. Run `continue-without 1`, and then the `remove-edge 1` that it asks for.

Expected (C16): the fleet serves, by itself or after those commands.
"""

from harness import CONTROL, need, sh, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    sh("mv", "fleet.archive", "away")
    need(until(lambda: lab.status()["archive_fault"], 30), "nobody misses the archive")
    lost = [1, 2] if CONTROL else [1]
    if not CONTROL:
        need(lab.run("remove-edge", "--fleet", "fleet", 2).code == 3, "the removal did not wait for the archive")
    lab.stop(*lost)
    sh("mv", "away", "fleet.archive")
    if not until(lambda: not lab.status()["can_serve"], 15):
        return False, "the fleet goes on serving"
    for _ in range(5):
        result = lab.run("continue-without", "--fleet", "fleet", *lost)
        if lab.can_serve(5):
            return False, "the fleet serves again"
    removal = lab.run("remove-edge", "--fleet", "fleet", 1)
    return not lab.can_serve(10), f"{last_line(result)} / {last_line(removal)}"


verdict(*case(Lab()))
