"""A member whose home lets no UDP out loses its channel when its edge dies, since it shows its pass only by UDP.

1. A home gets multicast, but none of its UDP reaches the edges. Its console joins a channel through a tunnel over HTTPS.
2. Its edge dies, and the other edges are full. They answer its probes through new tunnels every few seconds.

Expected: "a running download needs no place at an edge", so it keeps its channel by its pass.
With CONTROL=1 its UDP gets out.
"""

import time

from harness import CONTROL, need, verdict, wait_for
from harness.bridge import v4
from harness.cases.core import Player, home, nearly_full_fleet

lab = nearly_full_fleet()
lab.title("game", 60e6)
need(lab.is_ready(), "the fleet is not ready")
on = home(lab)
if not CONTROL:
    lab.drop_at_edges(f"ip saddr {v4(199 + lab.homes)} meta l4proto udp drop;")
player = Player(lab, on, "game", edges=[2])
wait_for(lambda: any(it.received > it.proven + 4e6 for it in player.events()), 20, "the console to get rows")
killed = time.time()
lab.stop(2)

time.sleep(42)
need(all(lab.metric(n, "connections") == 1 and not it.end() for n, it in enumerate(lab.fillers)), "a place came free")
print(player.story(killed, killed))
wait, since = player.longest(killed, answers=False)
verdict(wait > 10, f"Its longest time with no data was {wait:.0f} s, from {since - killed:.0f} s after the kill.")
