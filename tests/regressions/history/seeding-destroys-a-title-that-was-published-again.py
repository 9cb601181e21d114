"""Mending a restore lets an older withdrawal defeat a later publish, and every edge deletes the title's bytes.

1. Back up three edges and their archive. Publish `patch`, and withdraw it. (CONTROL=1 gives it another name.)
2. Restore the backup. Publish the same `patch` again, which is confirmed.
3. Follow the manual: move the archive aside, and seed it from the folder.

Expected (backup.md): the edges bring back their publish, since nothing has changed that title since.
"""

import os
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    machines = "host-0", "host-1", "host-2", "fleet.archive"
    lab.back_up(*machines, "fleet")
    first = "other" if CONTROL else "patch"
    lab.publish(first)
    lab.must("withdraw", "--fleet", "fleet", first)
    lab.stop()
    lab.restore(*machines)
    lab.start(0, 1, 2)
    need(lab.can_serve(30), "the restored fleet does not serve")
    lab.publish("patch", "backup/fleet")
    need(lab.gets("patch"), "the title was never served")
    os.rename("fleet.archive", "aside")
    lab.must("seed-archive", "--fleet", "fleet", "--give-up-later-changes", "--from", "folder")
    if until(lambda: lab.gets("patch"), 20, 1):
        return False, "the title is served"
    lab.run("status", "--fleet", "fleet")
    freed = [n for n in lab.edges if "letting go of an object" in Path(f"edge-{n}.log").read_text()]
    return True, f"the title is not served, and edges {freed} deleted it"


verdict(*case(Lab()))
