"""Each of three edges can send the others 4 Mbit/s, and the operator sets a map of 199,000 links.

Expected: the map may be slow to act, but the fleet goes on serving. CONTROL=1 sets one of 16,000 links.
"""

import time

from harness import CONTROL, sh, verdict
from harness.cases.history import write_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish("game")
write_map("map.toml", 16_000 if CONTROL else 199_000, stem="north-east-district-exchange-olt-port")
sh("ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb default 9")
sh("tc class add dev lo parent 1: classid 1:9 htb rate 20gbit")
for n in range(3):
    sh(f"tc class add dev lo parent 1: classid 1:{n + 1} htb rate 20gbit")
    sh(f"tc qdisc add dev lo parent 1:{n + 1} tbf rate 4mbit burst 64k latency 30ms")
    for other in {0, 1, 2} - {n}:
        path = f"match ip src {lab.host(n)} match ip dst {lab.host(other)}"
        sh(f"tc filter add dev lo parent 1: protocol ip u32 {path} flowid 1:{n + 1}")
job, end, is_refused = lab.spawn("network set --fleet fleet map.toml"), time.time() + 55, False
while time.time() < end and not is_refused:
    is_refused = not lab.gets("game")
    time.sleep(1)
lab.run("status --fleet fleet")
lab.finish(job)
verdict(is_refused, f"a player got nothing for 8 s: {is_refused}")
