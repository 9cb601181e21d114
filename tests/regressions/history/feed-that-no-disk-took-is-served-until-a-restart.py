"""Titles have left each edge only the 32 MiB that it keeps free, and a feed of 38 MB is sent.

Expected: either it changes nothing, or it outlasts a restart, or `status --wait` says that it is not stored.
CONTROL=1 leaves the disks more room.
"""

from harness import CONTROL, MB, need, verdict
from harness.cases.history import write_homes
from harness.disks import leave, mount
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
for n in range(3):
    mount("tmpfs", f"host-{n}/data", "-t", "tmpfs", "-o", "size=100m")
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
for n in range(3):
    leave((80 if CONTROL else 32) * MB, f"host-{n}/data")
write_homes("homes", 2_000_000, "new", more="10.1.0.1, new\n")
sent = lab.run("network feed --fleet fleet homes")
before, is_ready = link_of(lab, "10.1.0.1"), lab.is_ready(seconds=3)
lab.stop()
lab.start(0, 1, 2)
need(lab.can_serve(30), "the fleet has not started again")
after = link_of(lab, "10.1.0.1")
verdict(
    is_ready and before != after,
    f"the command exited {sent.code}, and the fleet was ready: {is_ready}. The home was on {before}, and after a restart on {after}",
)
