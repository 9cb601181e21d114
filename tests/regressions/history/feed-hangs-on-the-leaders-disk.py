"""The disk of one edge of three hangs, and that edge is the leader. A new map is still confirmed.

Expected: a stream's changes act within seconds, since most voters are well. CONTROL=1 hangs a follower's disk.
"""

import time

from harness import CONTROL, need, say, sh, until, verdict
from harness.cases.history import leader_of
from harness.disks import mount
from harness.feeds import feed, link_of, set_map, stream
from harness.lab import Lab

lab = Lab()
lab.init(3)
for n in range(3):
    sh(f"truncate -s 200M image-{n}; mkfs.ext4 -q image-{n}")
    mount(f"image-{n}", f"host-{n}/data", "-o", "loop")
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n10.1.0.2, old\n")
hung = (leader_of(lab) + CONTROL) % 3
sh(f"fsfreeze -f host-{hung}/data")
try:
    time.sleep(2)
    set_map(lab, "old", "new", "other")
    say("a new map was confirmed")
    changes = stream(lab)
    changes.stdin.write("10.1.0.1, new\n")
    time.sleep(3)
    changes.stdin.write("10.1.0.2, new\n")
    has_acted = until(lambda: link_of(lab, "10.1.0.2") == "new", 45, pause=0.5)
    need(lab.run("status --fleet fleet").code == 0, "the fleet does not serve")
finally:
    sh(f"fsfreeze -u host-{hung}/data")
verdict(not has_acted, f"the second line acted within 45 s: {has_acted}. The stream said {open('stream.log').read()!r}")
