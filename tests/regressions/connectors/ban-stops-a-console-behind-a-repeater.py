"""Every kind of ban must stop a console whose channels come through a repeater.

1. Fourteen homes with no multicast download through one repeater, two for each of seven tokens.
2. One of each pair is made deaf: the edges hear only its key passes, so no refusal can reach it.
3. Six pairs are banned: by `revoke`, an expiry, the end of a grace, `token-key remove`, `withdraw` and `reschedule`.

Expected: those gain nothing from 25 s after the ban, and the ones that can hear are refused and leave their tunnels. The seventh pair goes on.
With FAMILY=6 the homes, tunnels and channels have IPv6. With CONTROL=1 nobody is banned, and all must go on.
"""

import os
import threading
import time

from harness import CONTROL, give_up, verdict, wait_for
from harness.bridge import host, sniff, v4, v6, without_multicast
from harness.consoles import Get
from harness.logins import Bans
from harness.provider import Provider

six = os.environ.get("FAMILY") == "6"
lab = Provider(dual=six, slowest="2Mbit", fastest="4Mbit").found(3)
lab.set_map(more=f'repeaters = ["{f"[{v6(130)}]" if six else v4(130)}:2268"]')
lab.start_repeater(host("repeater", 130, ipv6=six))
bans = Bans(lab, 30 << 20)
who = [(kind, is_deaf) for is_deaf in (False, True) for kind in bans.KINDS]
tunnelled, gained = {}, {}
for n, it in enumerate(who):
    without_multicast(host(f"h{n}", 200 + n, ipv4=not six, ipv6=six))
homes = {(v6 if six else v4)(200 + n): it for n, it in enumerate(who)}


def note(at, source, to, protocol, port, payload):
    if port == 2268 and len(payload) > 1000:
        tunnelled[homes[to]] = at


sniff("repeater", note)
tokens = bans.tokens(30)
consoles = {
    it: Get(lab, f"h{n}", it[0], "--wait --max-rate 2Mbit", token=None if CONTROL else tokens[it[0]])
    for n, it in enumerate(who)
}
wait_for(
    lambda: all("provider's repeater" in it.log() for it in consoles.values()), 18, "the consoles to use the repeater"
)
lab.drop_at_edges(
    "meta l4proto udp @th,64,72 0xc01a1a1a1a0000703f accept; meta l4proto ipv6-icmp accept;"
    f" ip saddr {v4(207)}-{v4(213)} drop; ip6 saddr {v6(207)}-{v6(213)} drop;"
)


def watch():
    last = {}
    while not time.sleep(0.2):
        for it, console in consoles.items():
            if last.get(it) != (percent := console.percent()):
                last[it], gained[it] = percent, time.time()


threading.Thread(target=watch, daemon=True).start()
if not CONTROL:
    bans.impose()
time.sleep(bans.due + 38 - time.time())
wrong = []
for it in who:
    (kind, is_deaf), packet, gain = it, tunnelled[it] - bans.due, gained[it] - bans.due
    is_told = bool(consoles[it].ended or consoles[it].events("event=Refused|event=Release"))
    print(
        f"{kind:12} {'deaf' if is_deaf else '    '} had its last packet at {packet:+5.1f} s and its last gain at {gain:+5.1f} s{', and was refused' * is_told}"
    )
    if packet < -2:
        give_up(f"{it} had left the repeater before the ban")
    if CONTROL or kind == "spared":
        if min(packet, gain) < 30:
            wrong.append(it)
    elif gain > 25 + 2 or not is_deaf and (packet > 25 or not is_told):
        wrong.append(it)  # It tells of its progress every 2 s.
verdict(
    wrong, f"These were treated wrongly: {wrong}" if wrong else "Each console was served for as long as it should be."
)
