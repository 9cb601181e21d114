"""A member that has only its pass loses its channel for good when it moves to a part, if the other edges are at `max_members`.

1. Edges 0 and 1 allow two connections and one member each, and are full. A console takes a title of 1.01 GB from edge 2.
2. Edge 2 is killed. The console keeps channel 0 by its pass, until it leaves that for the title's first part.

Expected: it finishes, as "a dead edge's consoles keep their channels by key passes at any current edge, even one that is full".
With CONTROL=1 the two edges are just as full, but have no `max_members`.
"""

import time
from pathlib import Path

from harness import CONTROL, need, sh, until, verdict, wait_for
from harness.cases.core import Fleet, Player, home

sh("mkdir shared; mount -t tmpfs -o size=3g tmpfs shared")
shared = f'shared_objects = "{Path.cwd()}/shared"\n'
full = shared + "max_connections = 2\n" + ("" if CONTROL else "max_members = 1")
lab = Fleet("25Mbit", "250Mbit", settings={0: full, 1: full, 2: shared}).found(3)
lab.title("filler", 60e6)
sh("head -c 1010000000 /dev/urandom > game.bin")
lab.title("game", 0)
need(lab.is_ready(seconds=60), "the fleet is not ready")
fillers = [Player(lab, home(lab), "filler", unicast=it, cap=1e6, edges=[n]) for n in (0, 1) for it in (False, True)]


def are_full():
    return all(lab.metric(n, "connections") == 2 and lab.metric(n, "members") == 1 for n in (0, 1))


wait_for(are_full, 15, "two edges to be full")
player = Player(lab, home(lab), "game", edges=[2])
wait_for(lambda: player.received() > 50e6, 20, "the console to get rows")
killed = time.time()
lab.stop(2)

until(lambda: player.end() or player.longest(killed, answers=False)[0] > 20, 120, 1)
need(are_full(), "a place came free")
print(player.story(killed, killed))
wait, since = player.longest(killed, answers=False)
verdict(
    not player.is_right(),
    f"Its longest time with no data was {wait:.0f} s, from {since - killed:.0f} s after the kill.",
)
