"""Every kind of ban must stop a console that has no connection, and gets its keys by its key pass alone.

1. Seven consoles are members of channels. The edges then hear nothing from them but their key passes.
2. Once each has had keys by its pass, six are banned: by `revoke`, an expiry, the end of a grace, `token-key remove`, `withdraw` and `reschedule`.

Expected: they go on showing their passes, get no key from 3 s after the ban, and gain nothing from 25 s after it. The seventh goes on.
With FAULT=election the leader is killed as the commands begin, and they have 5 s more.
With CONTROL=1 nobody is banned, and all must go on.
"""

import os
import re
import threading
import time

from harness import CONTROL, give_up, verdict, wait_for
from harness.bridge import host, sniff, v4
from harness.consoles import Get
from harness.logins import Bans
from harness.provider import Provider

ASK, ANSWER = (bytes.fromhex("c01a1a1a1a0000") + it for it in (b"p?", b"p!"))
# Answers are sealed, but one with a key has this much in the key, its anchor and the tag alone.
LEAST_WITH_KEY = len(ANSWER) + 64
lab = Provider(slowest="2Mbit", fastest="4Mbit").found(3)
bans = Bans(lab, 30 << 20)
asked, answered, refused, gained = ({kind: [] for kind in bans.KINDS} for _ in range(4))
for n, kind in enumerate(bans.KINDS):

    def note(at, source, to, protocol, port, payload, kind=kind):
        if payload.startswith(ASK):
            asked[kind].append(at)
        if payload.startswith(ANSWER):
            (answered if len(payload) >= LEAST_WITH_KEY else refused)[kind].append(at)

    sniff(host(f"h{n}", 200 + n), note, multicast=False)
tokens = bans.tokens(35)
consoles = {
    kind: Get(lab, f"h{n}", kind, "--wait --max-rate 2Mbit", token=None if CONTROL else tokens[kind])
    for n, kind in enumerate(bans.KINDS)
}
wait_for(lambda: all(re.search(r"on \d+ layer", it.log()) for it in consoles.values()), 15, "the consoles to join")
lab.drop_at_edges(f"meta l4proto udp @th,64,72 0x{ASK.hex()} accept; ip saddr {v4(200)}-{v4(210)} drop;")


def watch():
    last = {}
    while not time.sleep(0.2):
        for kind, it in consoles.items():
            if last.get(kind) != (percent := it.percent()):
                last[kind] = percent
                gained[kind].append(time.time())


threading.Thread(target=watch, daemon=True).start()
wait_for(lambda: all(answered.values()), 30, "every console to use its pass")
if not CONTROL:
    bans.impose()
time.sleep(bans.due + 38 - time.time())
wrong, more = [], 5 * (os.environ.get("FAULT") == "election")
for kind in bans.KINDS:
    ask, answer, gain = (it[kind][-1] - bans.due for it in (asked, answered, gained))
    print(
        f"{kind:12} last showed its pass at {ask:+5.1f} s, got a key at {answer:+5.1f} s, and told of a gain at {gain:+5.1f} s"
    )
    if CONTROL or kind == "spared":
        if answer < 20 or gain < 30:
            wrong.append(kind)
    elif answer > 3 + more or gain > 25 + more + 2:
        wrong.append(kind)  # It tells of its progress every 2 s.
    elif ask < 3 and not refused[kind]:
        give_up(f"{kind} did not show its pass after the ban")
verdict(
    wrong, f"These were treated wrongly: {wrong}" if wrong else "Each console was served for as long as it should be."
)
