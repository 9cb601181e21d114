"""A title moves to its studio's copy, and the archive is then restored from before that.

1. An admin publishes `hawk-1`, into the common copy. Back up the archive.
2. The studio withdraws it and publishes it again, into its own copy.
3. Two edges lose their disks, and start from the restored archive. The third returns whole.

Expected: the title is filled from that edge, and downloads.
"""

import time
from pathlib import Path

from harness import need, sh, until, verdict
from harness.lab import Lab


def copies():
    return [len(list(Path(f"host-{n}/data/objects").rglob("data"))) for n in range(3)]


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.admin("certificate issue-studio hawk --dir hawk")
    lab.publish("hawk-1")
    lab.back_up("fleet", "fleet.archive")
    lab.must("withdraw --fleet hawk hawk-1")
    need(until(lambda: not any(copies()), 60), "the common copy was not freed")
    lab.publish("hawk-1", fleet="hawk")
    need(until(lambda: 2 in lab.titles()["hawk-1"]["held_by"], 30), "edge 2 lacks the studio's copy")
    time.sleep(1)
    lab.stop()
    lab.restore("fleet", "fleet.archive")
    sh("rm -rf host-0 host-1")
    lab.install(0, 1)
    lab.start(0, 1)
    need(lab.can_serve(60), "the restored fleet does not serve")
    lab.start(2)
    is_back = until(lambda: len(lab.titles()["hawk-1"]["held_by"]) == 3, 30) and lab.gets("hawk-1")
    return not is_back, f"hawk-1 is held by {lab.titles()['hawk-1']['held_by']}"


verdict(*case(Lab()))
