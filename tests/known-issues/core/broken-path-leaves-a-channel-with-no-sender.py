"""One edge has no room for new titles, and the path between it and one other edge breaks. The other two have every title.

The edge that can't hear the full one takes it for a candidate, and leaves some channels to it. So nobody sends those.
With CONTROL=1 the path stays whole.
"""

import time

from harness import CONTROL, need, sh, until, verdict, wait_for
from harness.cases.core import Fleet, Player, home

sh("mkdir -p host-0/data; mount -t tmpfs -o size=40m none host-0/data")
lab = Fleet("2Mbit", "4Mbit").found(3)
# A title's number alone decides how its edges rank.
names = [f"title{n}" for n in range(8)]
for name in names:
    lab.title(name, 12e6)
need(all(it["held_by"] == [1, 2] for it in lab.status()["titles"]), "edge 0 had room for a title")
if not CONTROL:
    rules = "iifname p-edge0 oifname p-edge1 drop; iifname p-edge1 oifname p-edge0 drop;"
    sh("nft", f"table bridge cut {{ chain path {{ type filter hook forward priority 0; {rules} }}; }}")
time.sleep(3)


def sent():
    return sum(it["report"]["stats"]["channels_sending"] for it in lab.status()["edges"] if it["report"])


players = [Player(lab, home(lab), name, cap=3e6) for name in names]
wait_for(lambda: all(it.received() for it in players), 20, "every console to have data")
until(lambda: sent() == len(names), 12)
need(not any(it.end() for it in players), "a download has ended")
verdict(sent() < len(names), f"{sent()} of {len(names)} channels have a sender, though two edges could send each")
