"""The leader's site loses power during the nightly whole feed, and the operator's machine with it.

1. Three edges have a feed. The leader stores a new whole feed, and dies before another edge has fetched it.
2. The other two elect a leader, and confirm changes that move a home and add another.
3. The old leader starts again.

Expected: the confirmed changes stand. CONTROL=1 has the leader die with no whole feed under way.
"""

import time

from harness import CONTROL, need, until, verdict
from harness.cases.history import full_speed, leader_of, size_of, slow_down, write_homes
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
leader = leader_of(lab)
slow_down(20, *[(lab.host(leader), lab.host(n)) for n in range(3) if n != leader])
if not CONTROL:
    write_homes("nightly", 400_000, "old", more="10.1.0.1, old\n")
    job = lab.spawn("network feed --fleet fleet nightly")
    need(until(lambda: size_of(f"host-{leader}/data/feed") > 1e6, 30, 0.02), "the leader has not stored the feed")
    time.sleep(0.3)
    need(job.poll() is None, "the whole feed was confirmed")
    job.kill()
lab.stop(leader)
full_speed()
feed(lab, "10.1.0.1, new\n10.1.0.2, new\n", "--changes")
homes = "10.1.0.1", "10.1.0.2"
need([link_of(lab, it) for it in homes] == ["new", "new"], "the changes are not in effect")
lab.start(leader)
need(lab.is_ready(), "the fleet is not ready")
time.sleep(6)
links = [link_of(lab, it) for it in homes]
lab.run("status --fleet fleet")
verdict(links != ["new", "new"], f"the two homes that were confirmed on `new` are on {links}")
