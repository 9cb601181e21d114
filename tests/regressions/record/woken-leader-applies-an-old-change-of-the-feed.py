"""A change of the feed that a paused leader still holds does not undo a newer one when that leader goes on.

A stream moves a home while the leader is busy with a whole feed, and the leader is paused just then. Both commands finish at the new leader.
A later command moves the home again, and exits 0. Then the old leader goes on, and the home must stay where that command put it.
The pause must fall within a fraction of a second, so this is tried up to four times.
CONTROL=1 kills the old leader and starts it again, in place of letting it go on.
"""

import os
import signal
import time
from pathlib import Path

from harness import CONTROL, bug, ended, fine, need, say, until
from harness.feeds import feed, link_of, set_map, stream
from harness.lab import Lab

HOME = "10.0.0.1"

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "first", "earlier", "latest")
others = "".join(
    f"10.{1 + n // 65536}.{n // 256 % 256}.{n % 256}, {'first' if n % 2 else 'earlier'}\n" for n in range(4_000_000)
)
Path("large.csv").write_text(f"{HOME}, first\n{others}")


def pause_with_a_change_in_hand(delay):
    """Returns the edge that is paused, once both commands have exited 0."""
    changes = stream(lab)
    changes.stdin.write(f"{HOME}, first\n")
    need(until(lambda: link_of(lab, HOME) == "first", 10), "the stream did not act")
    leader = lab.status()["leader"]
    time.sleep(1.5)
    whole, end = lab.spawn("network feed large.csv --fleet fleet"), time.time() + 60
    while not os.path.exists(f"host-{leader}/data/feed.next"):
        need(time.time() < end, "the leader did not store the feed")
    changes.stdin.write(f"{HOME}, earlier\n")
    changes.stdin.close()
    time.sleep(delay)
    lab.edges[leader].send_signal(signal.SIGSTOP)
    say(f"Edge {leader}, the leader, is paused.")
    need(lab.finish(whole).code == 0 and ended(changes, 60) == 0, "a command failed: " + Path("stream.log").read_text())
    return leader


for delay in 0.15, 0.1, 0.06, 0.22:
    paused = pause_with_a_change_in_hand(delay)
    feed(lab, f"{HOME}, latest\n", "--changes")
    need(link_of(lab, HOME) == "latest", "the last change did not act")
    if CONTROL:
        lab.stop(paused)
        lab.start(paused)
    else:
        lab.edges[paused].send_signal(signal.SIGCONT)
    need(lab.is_ready(), "the fleet did not become ready")
    if until(lambda: link_of(lab, HOME) != "latest", 4):
        time.sleep(5)
        if "latest" not in (found := [link_of(lab, HOME) for _ in range(6)]):
            bug(f"the last command put the home on `latest`, and `network find` now gives {found}")
fine("the home stayed where the last command had put it")
