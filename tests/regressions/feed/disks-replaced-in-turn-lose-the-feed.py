"""Each edge's disk is replaced as edges.md says: drain, start empty, `status --wait`, and then the next.
The feed has 38 MB, and edges reach each other at 20 Mbit/s.

Expected: the feed is whole. CONTROL=1 also waits for each edge's file `feed`.
"""

import shutil
from pathlib import Path

from harness import CONTROL, need, say, sh, until, verdict
from harness.feeds import link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "p")
with open("lines", "w") as file:
    file.writelines(f"2001:db8::{n >> 16:x}:{n & 65535:x},p\n" for n in range(2_000_000))
lab.admin("network feed lines")
need(until(lambda: all(Path(f"host-{n}/data/feed").exists() for n in range(3)), 30), "not spread")
sh("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 20mbit burst 64k latency 20ms")
for n in range(3):
    lab.admin(f"drain {n}", quiet=True)
    lab.edges.pop(n).wait(60)
    shutil.rmtree(f"host-{n}")
    lab.bring_up(n, seconds=90)
    file = Path(f"host-{n}/data/feed")
    say(f"status --wait has returned. Edge {n} has the feed: {file.exists()}")
    need(not CONTROL or until(file.exists, 90), "no feed")
has = until(lambda: link_of(lab, "2001:db8::5") == "p", 40, pause=1)
verdict(not has, f"the feed is {'whole' if has else 'gone'}")
