"""When an anycast route moves, a console can't leave its layers, and then never uses either healthy repeater again.

1. Two repeaters share the anycast address that the map names. A home with no multicast downloads through the first.
2. The route moves to the second, and the home's line slows from 10 to 6 Mbit/s, so that the console leaves some layers.

Expected: within 45 s its channels come by a repeater again. With CONTROL=1 the line slows, but the route stays.
"""

import os
import re
import time

from harness import CONTROL, give_up, sh, verdict, wait_for
from harness.bridge import host, sniff, v4, without_multicast
from harness.consoles import Get
from harness.provider import Provider

ANYCAST, WAIT = v4(140), int(os.environ.get("WAIT", 45))
lab = Provider(slowest="5Mbit", fastest="10Mbit").found(1)
lab.set_map(more=f'repeaters = ["{ANYCAST}:2268"]')
lab.title("game", (WAIT + 30) << 20)
for n in (130, 131):
    sh(f"ip address add {ANYCAST}/32 dev lo", on=host(f"r{n}", n))
    lab.start_repeater(f"r{n}")
sh(f"ip route add {ANYCAST} via {v4(130)}", on=without_multicast(host("home", 200)))
tunnelled = []
sniff("home", lambda at, source, to, protocol, port, payload: port == 2268 and tunnelled.append((at, len(payload))))
get = Get(lab, "home", "game", "")
wait_for(lambda: "provider's repeater" in get.log(), 15, "the console to use the repeater")
time.sleep(6)
if not CONTROL:
    sh(f"ip route replace {ANYCAST} via {v4(131)}", on="home")
sh("tc qdisc add dev p-home root tbf rate 6mbit burst 32kb latency 50ms")
time.sleep(WAIT)
if get.ended:
    give_up("the download ended too soon")
print(*re.findall(r"^(?:Channels now|No multicast).*", get.log(), re.M), sep="\n")
late = sum(size for at, size in tunnelled if at > time.time() - 10)
verdict(late < 1e6, f"From {WAIT - 10} to {WAIT} s after the change, {late} bytes came through a repeater.")
