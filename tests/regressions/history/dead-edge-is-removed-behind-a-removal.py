"""An edge that died while another's removal waited could not be removed, if its number was the higher.

1. Three edges. In an outage of the archive, `remove-edge 1` exits 3. The operator keeps edge 1 running, as told.
2. Edge 2 is lost for good, and the archive returns. That confirms the removal, but edge 1 can't give up its vote.
3. Remove edge 2 as well, and stop edge 1.

Expected (C16): edge 0 serves after each step, and no command needs `--force`.
"""

import time

from harness import need, sh, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    need(until(lambda: len(lab.status()["titles"][0]["held_by"]) == 3, 30), "a copy is missing")
    sh("mv", "fleet.archive", "away")
    need(until(lambda: lab.status()["archive_fault"], 30), "nobody misses the archive")
    need(until(lambda: lab.run("remove-edge", "--fleet", "fleet", 1).code == 3, 30), "the removal did not wait")
    lab.stop(2)
    sh("mv", "away", "fleet.archive")
    need(until(lambda: lab.status()["unconfirmed"] == 0, 30), "the removal was not confirmed")
    for edge in (2, 1):
        # A fleet that has lost its majority still serves for 2 s.
        time.sleep(3)
        if not until(lambda: lab.gets("game"), 30) or not lab.can_serve(30):
            return True, f"the fleet has stopped, or says so, before the removal of edge {edge}"
        if not until(lambda: lab.run("remove-edge", "--fleet", "fleet", edge).code == 0, 30):
            return True, last_line(lab.run("remove-edge", "--fleet", "fleet", edge))
    lab.stop(1)
    time.sleep(3)
    return not until(lambda: lab.gets("game"), 30), "both edges are removed"


verdict(*case(Lab()))
