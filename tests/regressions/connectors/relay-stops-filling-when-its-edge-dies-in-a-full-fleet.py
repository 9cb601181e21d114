"""A relay's fill stops when its edge dies and the others are full, since it has no key pass and no claim to a place.

1. Three edges have two places each. A relay begins to fetch a title that its channels bring in 45 s.
2. Five slow homes without multicast take the other places. They get their blocks from that relay.
3. The edge that gives the relay its keys is killed.

Expected: the relay has the title within 70 s of its start, as any home on those channels would by its pass.
With CONTROL=1 the edges have 100 places each.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, MB, sh, until, verdict, wait_for
from harness.bridge import host, v4
from harness.cases.connectors import SmallProvider
from harness.consoles import Get

lab = SmallProvider(100 if CONTROL else 2, slowest="1Mbit", fastest="10Mbit", threads=1).found(3)
lab.add_relay("relay", 130)
lab.set_map()
lab.title("game", 50 * MB)
homes = [host(f"home{n}", 200 + n) for n in range(5)]
for home in homes:
    sh(f"bridge link set dev p-{home} mcast_flood off")
began = time.time()
lab.start_relay("relay", "tidecast=info,tidecast_receiver=debug,tidecast_console=debug")
wait_for(lambda: (lab.relay_status("relay").get("state") or {}).get("filling"), 30, "a fill")
gets = [Get(lab, home, "game", "--unicast-only --max-rate 1Mbit --wait") for home in homes]
wait_for(lambda: all(it.writes for it in gets), 25, "every home to have a place")
address = re.findall(r"connected to an edge edge=([\d.]+)", Path("relay.log").read_text())[-1]
lab.stop(next(n for n in lab.edges if v4(n + 1) == address))
has_title = until(lambda: lab.relay_status("relay").get("titles"), began + 70 - time.time(), pause=1)
refusals = Path("relay.log").read_text().count("Overloaded")
state = "has" if has_title else "still lacks"
verdict(
    not has_title, f"After {time.time() - began:.0f} s the relay {state} the title. It was refused {refusals} times."
)
