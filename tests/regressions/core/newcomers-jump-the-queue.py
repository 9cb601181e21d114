"""Free places go to consoles that have only just started, while consoles that have queued far longer get none.

1. An edge has one place, which is taken. Six consoles with no data queue for 20 s.
2. The place comes free. From a second before that, a new console starts every 0.2 s. Each download takes about a second.
   A newcomer that is refused gives up soon, so that the queue stays short.

Expected: "free places go first to consoles that have no data, and then to those that have waited longest". So the six get the
next places, and no more than a few newcomers get in before them.
With CONTROL=1 no newcomer starts.
"""

import time

from harness import CONTROL, need, verdict, wait_for
from harness.bridge import host
from harness.cases.core import PROGRESS, REFUSED, Fleet, Player

lab = Fleet("8Mbit", "8Mbit", settings={0: "max_connections = 1"}).found(1)
lab.title("long", 60e6)
lab.title("short", 1e6)
home = host("home", 200)
tokens = iter(lab.token(*[f"console-{n}" for n in range(300)], "--valid-for", "1h").split())
first = Player(lab, home, "long", next(tokens), unicast=True)
wait_for(first.received, 10, "the first console to get data")
seniors = [Player(lab, home, "short", next(tokens), unicast=True) for _ in range(6)]
time.sleep(20)
need(all(it.events(REFUSED) and not it.events(PROGRESS) for it in seniors), "the six are not queueing")

began, newcomers, waiting = time.time(), [], []
while time.time() < began + 40 and not all(it.received() for it in seniors):
    if time.time() > began + 1 and first.process.poll() is None:
        first.tell("p")
        first.process.terminate()
    if not CONTROL:
        newcomers.append(Player(lab, home, "short", next(tokens), unicast=True))
        waiting.append(newcomers[-1])
    for it in [it for it in waiting if time.time() > it.began + 1]:
        waiting.remove(it)
        if not it.events(PROGRESS):
            it.process.kill()
    time.sleep(0.2)

served = [it for it in seniors if it.events(PROGRESS)]
jumped = [it for it in newcomers if it.events(PROGRESS)]
seen = f"In {time.time() - began:.0f} s, {len(served)} of the 6 that had queued for 20 s got a place, and {len(jumped)} newcomers did."
verdict(len(jumped) > 6 or len(served) < 6, seen)
