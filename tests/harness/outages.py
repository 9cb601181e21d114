"""Two ways for a fleet's history to be in trouble: a full archive, and changes that only edge 2 of three has kept."""

import os
import time

from harness import need, until
from harness.disks import mount

RESTORED = "host-0", "host-1", "fleet.archive", "fleet"


def init_with_small_archive(lab, count):
    mount("tmpfs", "disk", "-t", "tmpfs", "-o", "size=50m,nr_inodes=10000")
    lab.init(count, "--archive", lab.root / "disk/archive")


def leave_room(files):
    """The small archive can take only so many more files."""

    def resize():
        disk = os.statvfs("disk")
        return os.system(f"mount -o remount,nr_inodes={disk.f_files - disk.f_ffree + files} disk") == 0

    need(until(resize, 10), "can't resize the archive's disk")


def back_up(lab):
    lab.back_up(*RESTORED)


def restore_without_edge_2(lab):
    """The last lost change is a publish of `marker`, which shows when edge 2 has been heard."""
    lab.publish("marker")
    need(until(lambda: 2 in lab.titles()["marker"]["held_by"], 30), "edge 2 lacks the marker")
    time.sleep(1)
    lab.stop()
    lab.restore(*RESTORED)
    lab.start(0, 1)
    need(lab.can_serve(60), "the restored fleet does not serve")
    need("marker" not in lab.titles(), "nothing was lost")


def bring_back_edge_2(lab):
    lab.start(2)
    need(until(lambda: "marker" in lab.titles(), 60), "edge 2 brought nothing back")
    time.sleep(2)
