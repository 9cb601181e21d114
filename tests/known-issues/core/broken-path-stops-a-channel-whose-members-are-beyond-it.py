"""A channel's members are all at one edge, and the path between that edge and the sender breaks. The third edge hears both.

The sender hears no more of the members, and stops. Their own edge leaves the channel to it, as the third vouches for it.
With CONTROL=1 the path that breaks is the one between the sender and the edge with no members.
"""

import time

from harness import CONTROL, need, sh, verdict, wait_for
from harness.cases.core import Fleet, Player, home

EDGES = range(3)
lab = Fleet("2Mbit", "4Mbit").found(len(EDGES))
lab.title("game", 45e6)
need(lab.is_ready(), "the fleet is not ready")


def senders():
    return [n for n in EDGES if lab.metric(n, "channels_sending")]


scout = Player(lab, home(lab), "game")
wait_for(senders, 15, "a sender")
[sender] = senders()
own, third = (n for n in EDGES if n != sender)
# The member's home reaches only its own edge by unicast.
place = home(lab)
rule = f"ip daddr {{ {lab.host(sender)}, {lab.host(third)} }} drop"
sh("nft", f"table inet only {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}", on=place)
member = Player(lab, place, "game", edges=[own])
scout.process.kill()
wait_for(lambda: member.received() > 1e6 and lab.metric(own, "members"), 15, "the member's channel")
far = third if CONTROL else own
rules = f"iifname p-edge{sender} oifname p-edge{far} drop; iifname p-edge{far} oifname p-edge{sender} drop;"
sh("nft", f"table bridge cut {{ chain path {{ type filter hook forward priority 0; {rules} }}; }}")
began, unsent, unicast = time.time(), [], lab.metric(own, "unicast_bytes_total")
while time.time() < began + 55:
    unsent += [] if senders() else [round(time.time() - began)]
    time.sleep(1)
need(not member.end() and all(map(lab.serves, EDGES)), "the download ended, or an edge is not serving")
unicast = lab.metric(own, "unicast_bytes_total") - unicast
verdict(
    len(unsent) > 5,
    f"nobody sent the channel at {unsent} s after the break, and {unicast / 1e6:.1f} MB came by unicast",
)
