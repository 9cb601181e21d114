"""A whole feed that never reached most voters does not undo changes that were confirmed after it.

The leader's machine loses power while it takes a large feed, and the command, which ran there, dies with it.
The other two edges go on with the old feed, and confirm a change that moves a home. Then the leader starts again, with its disk
as it was. The home must still be where the change put it. CONTROL=1 cuts the power before the large feed is sent.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, give_up, need, say, until, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

HOME = "10.0.0.1"

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "first", "failed", "confirmed")
others = "".join(
    f"10.{1 + n // 65536}.{n // 256 % 256}.{n % 256}, {'first' if n % 2 else 'failed'}\n" for n in range(2_000_000)
)
Path("large.csv").write_text(f"{HOME}, failed\n{others}")


def cut_power_during_a_feed():
    """Returns the edge that is down, unless another edge had fetched the large feed by then."""
    feed(lab, f"{HOME}, first\n")
    leader = lab.status()["leader"]
    path = f"host-{leader}/data/feed"
    if CONTROL:
        lab.stop(leader)
    else:
        command, end = lab.spawn("network feed large.csv --fleet fleet"), time.time() + 60
        while os.stat(path).st_size < 100_000:
            need(time.time() < end, "the leader did not store the feed")
        lab.edges[leader].kill()
        command.kill()
        lab.stop(leader)
    need(lab.can_serve(30), "the other two do not serve")
    time.sleep(3)
    if all(link_of(lab, HOME) == "first" for _ in range(4)):
        return leader
    lab.start(leader)
    need(lab.is_ready(), "the fleet did not become ready")


for _ in range(4):
    if (down := cut_power_during_a_feed()) is not None:
        break
else:
    give_up("the large feed always reached another edge")

feed(lab, f"{HOME}, confirmed\n", "--changes")
need(link_of(lab, HOME) == "confirmed", "the change did not act")
say(f"Edge {down} starts again.")
lab.start(down)
need(lab.is_ready(), "the fleet did not become ready")
until(lambda: link_of(lab, HOME) != "confirmed", 8)
time.sleep(4)
found = [link_of(lab, HOME) for _ in range(6)]
verdict(
    set(found) != {"confirmed"}, f"a confirmed change put the home on `confirmed`, and `network find` now gives {found}"
)
