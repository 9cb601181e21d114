"""A lost release time that has passed is called a lapsed ban, though it would keep the title from nobody.

1. Publish a title for release soon, and take a snapshot of the edges.
2. In an outage of the archive, put it off by 2 s (exit 3). Restore the edges once both times have passed.
3. Publish the file again, as after any restore.

Expected: that and `status` exit 0, since the title is out in either history. CONTROL=1 brings it forward by 2 s.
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
    due = int(time.time()) + 25
    lab.admin("publish", "game.bin", "--name", "game", "--unchecked", "--release-at", date(due))
    hosts = "host-0", "host-1", "host-2"
    lab.back_up(*hosts)
    sh("mv", "fleet.archive", "away")
    moved = lab.run("reschedule", "--fleet", "fleet", "game", "--release-at", date(due + (-2 if CONTROL else 2)))
    need(moved.code == 3, "it did not wait")
    lab.stop()
    lab.restore(*hosts)
    sh("mv", "away", "fleet.archive")
    time.sleep(max(0, due + 4 - time.time()))
    lab.start(0, 1, 2)
    need(lab.can_serve(60), "the restored fleet does not serve")
    first = lab.run("status", "--fleet", "fleet", quiet=True)
    again = lab.run("publish", "--fleet", "fleet", "game.bin", "--name", "game", "--unchecked")
    last = lab.run("status", "--fleet", "fleet", quiet=True)
    codes = f"status exits {first.code}, the publish {again.code}, and status then {last.code}"
    return "took access away" in first.text + again.text + last.text, codes


verdict(*case(Lab()))
