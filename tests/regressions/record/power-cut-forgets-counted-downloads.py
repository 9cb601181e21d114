"""Downloads that `status` has counted are still counted after every edge has lost power and started again.

Each edge has an ext4 of its own. Twenty consoles finish, and `status` counts them. Five seconds later the edges are killed, and each disk
keeps only what the kernel had written to it. CONTROL=1 syncs the disks first.
"""

import time

from harness import CONTROL, need, sh, until, verdict
from harness.disks import mount
from harness.lab import Lab

EDGES, DOWNLOADS = range(3), 20

lab = Lab()
lab.init(len(EDGES))
for n in EDGES:
    sh(f"truncate -s 200M disk-{n}; mkfs.ext4 -q -b4096 disk-{n}")
    mount(f"disk-{n}", f"host-{n}/data", "-o", "loop")
lab.bring_up(*EDGES)
lab.publish("game")
need(until(lambda: len(lab.titles()["game"]["held_by"]) == len(EDGES), 20), "a copy is missing")


def sync():
    sh("sync", "--file-system", *(f"host-{n}/data" for n in EDGES))


def counted():
    return lab.status()["titles"][0]["completed"]


sync()
for n in range(DOWNLOADS):
    need(lab.gets("game", f"player-{n}"), "a download failed")
need(until(lambda: counted() == DOWNLOADS, 10), "the downloads were not counted")
time.sleep(5)
if CONTROL:
    sync()
lab.stop()
for n in EDGES:
    sh(f"cp --sparse=always disk-{n} after-{n}")
for n in EDGES:
    sh(f"umount host-{n}/data")
    mount(f"after-{n}", f"host-{n}/data", "-o", "loop")
lab.start(*EDGES)
need(lab.is_ready(), "the fleet did not become ready")
until(lambda: counted() == DOWNLOADS, 10)
verdict(
    counted() != DOWNLOADS,
    f"`status` counted {DOWNLOADS} downloads before the power cut, and counts {counted()} after it",
)
