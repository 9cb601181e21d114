"""An edge dies while it feeds a relay that is filling. The relay's channel used to hide that from the relay, and the
relay's blocks hid it from that edge's homes, so both kinds of home fell back to the edges.
"""

import time
from pathlib import Path

from harness import MB, sh, until, verdict, wait_for
from harness.bridge import host, v4
from harness.consoles import Get
from harness.provider import Provider

CONNECTED = "connected to an edge"

lab = Provider(slowest="2Mbit", fastest="10Mbit").found(3)
lab.add_relay("relay", 130)
lab.set_map()
homes = [host(f"home{n}", 200 + n) for n in range(12)]
for home in homes:
    sh(f"tc qdisc add dev p-{home} root tbf rate 9mbit burst 32kb latency 30ms")
    sh(f"bridge link set dev p-{home} mcast_flood off")
lab.title("game", 60 * MB)
lab.start_relay("relay", "tidecast=info,tidecast_receiver=debug")
wait_for(lambda: (lab.relay_status("relay").get("state") or {}).get("filling"), 30, "a fill")
gets = [Get(lab, home, "game") for home in homes]
time.sleep(3)


def relays_edges():
    return [line.split("edge=")[1] for line in Path("relay.log").read_text().splitlines() if CONNECTED in line]


dead = relays_edges()[-1]
orphans = [it for it in gets if dead in it.events(CONNECTED)[-1][1]]
next(edge for number, edge in lab.edges.items() if dead.startswith(v4(number + 1))).kill()
relay_moved = until(lambda: relays_edges()[-1] != dead, 3)
homes_moved = until(lambda: all(dead not in it.events(CONNECTED)[-1][1] for it in orphans), 9)
verdict(
    not (relay_moved and homes_moved), f"the relay moved: {relay_moved}; its {len(orphans)} homes did: {homes_moved}"
)
