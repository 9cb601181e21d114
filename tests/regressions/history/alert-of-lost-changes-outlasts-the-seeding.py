"""`tidecast_lost_changes` ends once the loss is settled in favour of the edges' history.

1. The edges and the archive are rolled back together. `status` finds that, and the metric is 1.
2. As backup.md says: move the archive aside, and run `seed-archive --give-up-later-changes --from 0`
   (CONTROL=1: `--from folder`). `status` then exits 0.

Expected (bug 1121: the alerts have the same verdict as the command): the metric is 0.
"""

import urllib.request
from pathlib import Path

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab

RESTORED = "host-0", "host-1", "host-2", "fleet.archive"


def case(lab):
    def is_raised():
        with urllib.request.urlopen(f"http://{lab.host(0)}:9433/metrics") as page:
            return "\ntidecast_lost_changes 1" in page.read().decode()

    lab.init(3)
    for n in range(3):
        config = Path(f"fleet/edge-{n}/edge.toml")
        config.write_text(config.read_text().replace("127.0.0.1:9433", f"{lab.host(n)}:9433"))
    lab.bring_up(0, 1, 2)
    lab.back_up(*RESTORED)
    lab.publish("game")
    lab.stop()
    lab.restore(*RESTORED)
    lab.start(0, 1, 2)
    need(until(lambda: lab.status()["has_lost_changes"] and is_raised(), 60), "the loss is not found")
    sh("mv", "fleet.archive", "aside")
    lab.must("seed-archive", "--fleet", "fleet", "--give-up-later-changes", "--from", "folder" if CONTROL else 0)
    need(until(lambda: lab.run("status", "--fleet", "fleet", quiet=True).code == 0, 60), "status still fails")
    is_stuck = not until(lambda: not is_raised(), 20)
    return is_stuck, f"status exits 0, and the metric is {int(is_stuck)}"


verdict(*case(Lab()))
