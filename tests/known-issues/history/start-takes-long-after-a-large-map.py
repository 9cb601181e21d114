"""The last change to a fleet of seven is a map of 199,000 links. Its archive's server is near, on a line of 100 Mbit/s.
Every edge then loses power, and starts again with its disk whole.

Expected: the fleet serves within 10 s. CONTROL=1 makes one small change after the map.
"""

import json
import time

from harness import CONTROL, background, need, say, sh, verdict
from harness.cases.history import write_map
from harness.lab import Lab


def sent_by_archive():
    return json.loads(sh("tc -s -j qdisc show dev lo parent 1:2"))[0]["bytes"]


lab = Lab()
lab.init(7, "--archive", "tidecast://127.0.0.2:9000")
background([lab.program, "archive", "--config", "fleet.archive/archive.toml"], "archive.log")
lab.bring_up(*range(7))
write_map("map.toml", 199_000, stem="north-east-district-exchange-olt-port")
# A new group makes an entry of its own in its first seconds.
time.sleep(12)
lab.admin("network set map.toml")
if CONTROL:
    lab.publish("game")
sh(
    "ip link set lo mtu 9000; tc qdisc add dev lo root handle 1: htb default 1;"
    "tc class add dev lo parent 1: classid 1:1 htb rate 20gbit; tc class add dev lo parent 1: classid 1:2 htb rate 20gbit;"
    "tc qdisc add dev lo parent 1:2 tbf rate 100mbit burst 128k latency 50ms;"
    "tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.2 flowid 1:2"
)
time.sleep(20)
say(f"in 20 idle seconds, the edges have read {sent_by_archive() / 1e6:.1f} MB from the archive")
need(lab.status()["can_serve"], "the fleet does not serve")
lab.stop()
began = time.time()
lab.start(*range(7))
lab.can_serve(40)
took = time.time() - began
verdict(took > 12, f"the fleet {'served' if took < 40 else 'did not serve'} after {took:.0f} s")
