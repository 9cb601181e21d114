"""A console that renews its token in time, while its edge has no majority, is refused as expired when the edge returns.

1. A console downloads by unicast from a fleet's only edge that serves, and has that edge's only place. Another console queues.
2. The edge loses its majority, and suspends the console. The application then renews its token, over 10 s before that expires.
3. The old token expires, and the majority returns.

Expected: the console is never told that its token has expired, and goes on with its place.
With CONTROL=1 the token is renewed just before the outage.
"""

import time

from harness import CONTROL, inside, need, verdict, wait_for
from harness.bridge import host, v4
from harness.cases.core import PROGRESS, REFUSED, TOKEN_EXPIRED, Fleet, Player
from harness.logins import login_service

lab = Fleet("8Mbit", "8Mbit", settings={0: "max_connections = 1"})
lab.init(1, "--interface", "eth0", "--voter", v4(2), "--voter", v4(3))
for n in range(3):
    lab.wrappers[n] = inside(host(f"edge{n}", n + 1))
lab.bring_up(0, 1, 2)
lab.title("game", 100e6)
sign, home = login_service(lab, "--platform red"), host("home", 200)

expiry = int(time.time()) + 22
player = Player(lab, home, "game", sign("player", exp=expiry), unicast=True)
wait_for(player.received, 5, "the console to get data")
rivals = [Player(lab, home, "game", sign(f"rival-{n}"), unicast=True) for n in range(5)]
if CONTROL:
    player.tell("t " + sign("player"))
time.sleep(1)
cut = time.time()
lab.cut_off(0)
wait_for(lambda: player.events(REFUSED, cut), 8, "the console to be suspended")
need(time.time() < expiry - 10, "the token is nearly over")
if not CONTROL:
    player.tell("t " + sign("player"))
time.sleep(expiry + 2 - time.time())
healed = time.time()
lab.heal(0)
need(lab.can_serve(30), "the majority did not return")
time.sleep(12)

print(player.story(cut))
refusals = [it for it in player.events(REFUSED) if it.reason == TOKEN_EXPIRED]
goes_on = bool(player.events(PROGRESS, time.time() - 3))
seen = f"It was told {len(refusals)} times that its token had expired, and {'goes on' if goes_on else 'has lost its place'}."
verdict(refusals or not goes_on, seen)
