"""A publish that names a release time does not settle a lost postponement, if the title already has that time.

1. Publish a title for release in an hour, and take a snapshot of the edges.
2. In an outage of the archive, put it off by a day (exit 3). Restore the edges.
3. Publish it again with `--release-at` the first time.

Expected: it exits 0, since the operator has chosen a time since. CONTROL=1 names a time one second sooner.
"""

import time
from pathlib import Path

from harness import CONTROL, need, sh, verdict
from harness.commands import date
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    Path("game.bin").write_bytes(b"game" * 1000)
    due, publish = int(time.time()) + 3600, ("publish", "game.bin", "--name", "game", "--unchecked", "--release-at")
    lab.admin(*publish, date(due))
    hosts = "host-0", "host-1", "host-2"
    lab.back_up(*hosts)
    sh("mv", "fleet.archive", "away")
    need(lab.run("reschedule", "--fleet", "fleet", "game", "--release-in", "1d").code == 3, "it did not wait")
    lab.stop()
    lab.restore(*hosts)
    sh("mv", "away", "fleet.archive")
    lab.start(0, 1, 2)
    need(lab.can_serve(60), "the restored fleet does not serve")
    again = lab.run(*publish, date(due - CONTROL), "--fleet", "fleet")
    return "took access away" in again.text, f"the publish exits {again.code}"


verdict(*case(Lab()))
