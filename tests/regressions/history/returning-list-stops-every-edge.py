"""A list of revocations that returns after a seeding stops every edge that has a limit on its memory.

1. Three edges have room for 24,194 revoked consoles. Back them up with their archive, and revoke 15,000.
2. Restore the backup, and revoke 15,000 others (CONTROL=1: 5,000).
3. Follow the manual: move the archive aside, and seed it from the folder.

Expected (H5, and no accepted command can stop the fleet): the seeding is refused, or the edges go on, so that
the operator can run `unrevoke`.
"""

import os
import time

from harness import CONTROL, need, say, until, verdict
from harness.commands import write_list
from harness.lab import LIMITED, Lab, log_end


def case(lab):
    lab.init(3)
    lab.wrappers = dict.fromkeys(range(3), LIMITED)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    machines = "host-0", "host-1", "host-2", "fleet.archive"
    lab.back_up(*machines, "fleet")
    write_list("first", 15_000)
    write_list("second", 5_000 if CONTROL else 15_000)
    lab.must("revoke", "--fleet", "fleet", "--literal", "--file", "first", quiet=True)
    lab.stop()
    lab.restore(*machines)
    lab.start(0, 1, 2)
    need(lab.can_serve(30), "the restored fleet does not serve")
    lab.must("revoke", "--fleet", "backup/fleet", "--literal", "--file", "second", quiet=True)
    os.rename("fleet.archive", "aside")
    lab.run("seed-archive", "--fleet", "fleet", "--give-up-later-changes", "--from", "folder")

    def ended():
        return [n for n, edge in lab.edges.items() if edge.poll() is not None]

    if not until(lambda: len(ended()) > 1, 15):
        return not lab.gets("game"), "the edges run on"
    say(f"Edges {ended()} ended: {log_end(ended()[0])}")
    lab.stop()
    lab.start(0, 1, 2)
    time.sleep(8)
    return not lab.gets("game"), f"the fleet stopped, and after a restart edges {ended()} ended again"


verdict(*case(Lab()))
