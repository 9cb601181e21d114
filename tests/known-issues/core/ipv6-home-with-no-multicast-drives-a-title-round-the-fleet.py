"""In a fleet with both families, a member hears a large title well by IPv4. A home with IPv6 and no multicast then asks for it.

Each sender in turn takes itself for unheard and passes the title on, though no edge has a fault.
With CONTROL=1 that home has IPv4 in place of IPv6.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, need, sh, verdict, wait_for
from harness.bridge import host, v6, without_multicast
from harness.cases.core import Fleet, Player, home

EDGES = range(4)
# The edges share one copy, so that it fits.
lab = Fleet("2Mbit", "8Mbit", dual=True, settings=dict.fromkeys(EDGES, f'shared_objects = "{Path.cwd()}/objects"'))
lab.found(len(EDGES))
sh(f"truncate -s {(1 << 30) + 1} game.bin")
lab.publish("game")
need(lab.is_ready(seconds=90), "the fleet is not ready")


def senders():
    return [n for n in EDGES if lab.metric(n, "channels_sending")]


member = Player(lab, home(lab), "game")
wait_for(lambda: member.received() > 3e6 and len(senders()) == 1, 20, "the member's channel")
seen = senders()
if not CONTROL:
    profile, listed = Path("fleet/console.toml"), ", ".join(f'"[{v6(n + 1)}]:4433"' for n in EDGES)
    profile.write_text(re.sub(r"(?ms)^edges = \[.*?\]$", f"edges = [{listed}]", profile.read_text()))
other = Player(lab, without_multicast(host("other", 230, ipv4=CONTROL, ipv6=not CONTROL)), "game")
began = time.time()
while time.time() < began + 40:
    seen += [n for n in senders() if n not in seen]
    time.sleep(0.5)
need(other.received(), "the home with no multicast got nothing")
verdict(len(seen) > 2, f"in 40 s with no fault, the title was sent by edges {seen}")
