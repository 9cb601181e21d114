"""A home that blocks UDP stops when its edge dies and the others are full, though its relay has room and it has a pass.

1. Three edges have one place each. A home whose router drops all UDP takes a title from a relay, over HTTPS.
2. Two slow homes take the other places, and the first home's edge is killed.

Expected: it keeps its relay, with tickets that it gets by its pass, and so never waits 10 s for a block.
With CONTROL=1 its router passes UDP.
"""

import itertools
import time

from harness import CONTROL, MB, ended, need, sh, verdict, wait_for
from harness.bridge import host, v4
from harness.cases.connectors import SmallProvider
from harness.consoles import Get

lab = SmallProvider(1, slowest="1Mbit", fastest="40Mbit", threads=1).found(3)
lab.add_relay("relay", 130)
lab.set_map()
lab.title("game", 40 * MB)
lab.start_relay("relay")
lab.await_relay("relay")
homes = [host(f"home{n}", 200 + n) for n in range(3)]
if not CONTROL:
    rules = "iifname p-home0 meta l4proto udp drop; oifname p-home0 meta l4proto udp drop;"
    sh("nft", f"table bridge router {{ chain pass {{ type filter hook forward priority 0; {rules} }}; }}")
get = Get(lab, "home0", "game", "--unicast-only --max-rate 4Mbit --wait")
wait_for(lambda: get.events("source=Some.Relay"), 15, "the home to use its relay")
others = [Get(lab, home, "game", "--unicast-only --max-rate 1Mbit --wait") for home in homes[1:]]
wait_for(lambda: all(it.writes for it in others), 20, "the other places to be taken")
address = get.events("connected to an edge")[-1][1].split("edge=")[1].split(":")[0]
lab.stop(next(n for n in lab.edges if v4(n + 1) == address))
killed = time.time()
need(ended(get.process, 55) is None, "the download ended early: " + get.last_line())
times = [killed, *(it for it in get.writes if it > killed), time.time()]
since, gap = max(((at, after - at) for at, after in itertools.pairwise(times)), key=lambda it: it[1])
verdict(gap > 10, f"Its longest wait for a block was {gap:.1f} s, from {since - killed:.0f} s after the kill.")
