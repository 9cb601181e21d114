"""In a full fleet, an install that has waited its turn goes to the back of the queue for each of its downloads.

An edge's one place is taken for a minute. A player queues to install a small build from the start of that, and eight
rivals queue for the last 17 s. Each rival would keep the place for about 3 s.

Expected: the install has waited longest, so only a rival that asks between two of its downloads gets in before it ends.
With CONTROL=1 the player downloads one file of that size.
"""

import time
from pathlib import Path

from harness import CONTROL, need, noise, verdict, wait_for
from harness.cases.core import PROGRESS, REFUSED, Fleet, Player, home

lab = Fleet("8Mbit", "8Mbit", settings={0: "max_connections = 1"}).found(1)
lab.title("long", 20e6)
lab.title("rival", 1.5e6)
lab.title("file", 3e5)
Path("build").mkdir()
Path("build/pack").write_bytes(noise("pack", 300_000))
lab.admin("publish build --name game-1", quiet=True)
on = home(lab)
tokens = iter(lab.token(*[f"console-{n}" for n in range(10)], "--valid-for", "1h").split())
first = Player(lab, on, "long", next(tokens), unicast=True, cap=1e6)
wait_for(first.received, 15, "the first console to get data")
player = Player(lab, on, "file" if CONTROL else "game-1", next(tokens), unicast=True, folder=not CONTROL)
wait_for(lambda: player.events(REFUSED), 15, "the player to be refused")
time.sleep(52)
rivals = [Player(lab, on, "rival", next(tokens), unicast=True, cap=4e6) for _ in range(8)]
time.sleep(17)
need(not any(it.events(PROGRESS) for it in [player, *rivals]), "the place came free too soon")
first.tell("p")
first.process.terminate()
wait_for(player.end, 150, "the install to end")
print(player.story(player.began))
ahead = sum(bool(it.events(PROGRESS)) for it in rivals)
verdict(ahead > 4, f"{ahead} of the 8 rivals had a place before the install ended.")
