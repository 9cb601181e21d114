"""Two edges each serve a console by unicast below one link of 8 Mbit/s, and the path between the two breaks. The third edge hears both.

Neither hears of the other's console any more, so each takes the whole link. With CONTROL=1 a path to the third edge breaks.
"""

import time
from pathlib import Path

from harness import CONTROL, need, sh, verdict, wait_for
from harness.cases.core import Fleet, Player, home

RATE = 8e6
lab = Fleet("2Mbit", "8Mbit").found(3)
Path("map.toml").write_text(
    'slowest_line = "2Mbit"\nfastest_line = "8Mbit"\n[[link]]\nname = "backbone"\nrate = "1Gbit"\n'
    '[[link]]\nname = "street"\nparent = "backbone"\nrate = "8Mbit"\nprefixes = ["192.0.2.192/26"]\n'
)
lab.admin("network set map.toml", quiet=True)
lab.title("game", 60e6)
need(lab.is_ready(), "the fleet is not ready")
players = [Player(lab, home(lab), "game", unicast=True, edges=[n]) for n in (0, 1)]
wait_for(lambda: all(it.received() > 1e6 for it in players), 20, "data")


def rate():
    """Of both consoles together, in bits a second."""
    before, began = sum(it.received() for it in players), time.time()
    time.sleep(8)
    return 8 * (sum(it.received() for it in players) - before) / (time.time() - began)


need(rate() < 1.1 * RATE, "the link was overfilled before the break")
far = 2 if CONTROL else 1
rules = f"iifname p-edge0 oifname p-edge{far} drop; iifname p-edge{far} oifname p-edge0 drop;"
sh("nft", f"table bridge cut {{ chain path {{ type filter hook forward priority 0; {rules} }}; }}")
time.sleep(20)
after = rate()
need(all(lab.metric(n, "connections") == 1 for n in (0, 1)), "a console has left its edge")
verdict(after > 1.3 * RATE, f"from 20 s after the break, the link of 8 Mbit/s carried {after / 1e6:.1f}")
