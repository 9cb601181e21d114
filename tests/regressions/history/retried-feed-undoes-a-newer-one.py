"""A `network feed` whose leader hangs sends its table again, over a feed that was confirmed meanwhile.

1. A whole feed is on its way from the leader to the other edges when the leader's machine hangs.
2. The operator sees a mistake in that feed, and sends the right one from another terminal. That is confirmed.
3. The first command gives up on the old leader, and sends its table to the new one.

Expected: the later feed stands, as it does for `network set`. CONTROL=1 lets the first command end before the second.
"""

import signal
import time

from harness import CONTROL, need, say, until, verdict
from harness.cases.history import full_speed, leader_of, size_of, slow_down, write_homes
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "wrong", "right")
leader = leader_of(lab)
slow_down(20, *[(lab.host(leader), lab.host(n)) for n in range(3) if n != leader])
write_homes("first", 400_000, "wrong", more="10.1.0.1, wrong\n")
first = lab.spawn("network feed --fleet fleet first")
need(until(lambda: size_of(f"host-{leader}/data/feed") > 1e6, 30, 0.02), "the leader has not stored the feed")
lab.edges[leader].send_signal(signal.SIGSTOP)
full_speed()
if CONTROL:
    lab.finish(first)
feed(lab, "10.1.0.1, right\n")
say("the second feed is confirmed, and the first command", "still runs" if first.poll() is None else "has ended")
if not CONTROL:
    lab.finish(first)
time.sleep(3)
link = link_of(lab, "10.1.0.1")
verdict(link != "right", f"the home is on {link}")
