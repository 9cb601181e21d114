"""A relay reports to one edge, and a home with no multicast has another. The path between the two breaks, and the third hears both.

The home's edge no longer hears of the relay, and serves new downloads itself.
With CONTROL=1 the path from the relay's edge to the third breaks.
"""

import time

from harness import CONTROL, need, sh, verdict, wait_for
from harness.bridge import without_multicast
from harness.cases.core import Fleet, Player, home


def only_reaches(name, edge):
    rule = f"ip daddr {{ {', '.join(lab.host(n) for n in range(3) if n != edge)} }} drop"
    sh("nft", f"table inet only {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}", on=name)


lab = Fleet("25Mbit", "100Mbit").found(3)
lab.add_relay("near", 130)
lab.set_map()
lab.title("game", 60e6)
only_reaches("near", 0)
lab.start_relay("near")
lab.await_relay("near")
need(lab.is_ready(), "the fleet is not ready")
place = without_multicast(home(lab))
only_reaches(place, 1)
player = Player(lab, place, "game", unicast=True, cap=4e6, edges=[1])
wait_for(lambda: player.received() > 2e6, 20, "data")
before = lab.metric(1, "unicast_bytes_total")
need(before < 1e6, "the home did not use its relay")
far = 2 if CONTROL else 1
rules = f"iifname p-edge0 oifname p-edge{far} drop; iifname p-edge{far} oifname p-edge0 drop;"
sh("nft", f"table bridge cut {{ chain path {{ type filter hook forward priority 0; {rules} }}; }}")
time.sleep(20)
late = Player(lab, place, "game", unicast=True, cap=4e6, edges=[1])
wait_for(lambda: late.received() > 4e6, 30, "the new download's data")
sent = lab.metric(1, "unicast_bytes_total") - before
verdict(sent > 3e6, f"of its first 4 MB, a new download took {sent / 1e6:.1f} from its edge, while its relay ran")
