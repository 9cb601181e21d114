#!/usr/bin/env python3
"""An edge dies while it feeds a relay that is filling. The relay's channel used to hide that from the relay, and the
relay's blocks hid it from that edge's homes, so both kinds of home fell back to the edges.
"""

import time
from pathlib import Path

import clients_lib as lib

CONNECTED = "connected to an edge"

lib.fleet(edges=3, slowest="2Mbit", fastest="10Mbit")
lib.relay("relay", 130)
lib.set_map()
homes = [lib.host(f"home{n}", 200 + n) for n in range(12)]
for home in homes:
    lib.sh(f"tc qdisc add dev p-{home} root tbf rate 9mbit burst 32kb latency 30ms")
    lib.sh(f"bridge link set dev p-{home} mcast_flood off")
lib.title("game", "60M")
lib.start_relay("relay", "tidecast=info,tidecast_receiver=debug")
lib.until(lambda: (lib.relay_status("relay").get("state") or {}).get("filling"), 30, "a fill")
gets = [lib.Get(home, "game") for home in homes]
time.sleep(3)


def relays_edges():
    return [line.split("edge=")[1] for line in Path("relay.log").read_text().splitlines() if CONNECTED in line]


dead = relays_edges()[-1]
orphans = [it for it in gets if dead in it.events(CONNECTED)[-1][1]]
next(edge for number, edge in lib.EDGES.items() if dead.startswith(lib.v4(number + 1))).kill()
relay_moved = lib.until(lambda: relays_edges()[-1] != dead, 3)
homes_moved = lib.until(lambda: all(dead not in it.events(CONNECTED)[-1][1] for it in orphans), 9)
lib.verdict(
    not (relay_moved and homes_moved), f"the relay moved: {relay_moved}; its {len(orphans)} homes did: {homes_moved}"
)
