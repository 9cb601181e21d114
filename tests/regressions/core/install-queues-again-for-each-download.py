"""In a full fleet, an install that has waited its turn goes to the back of the queue for each of its downloads.

An edge has one place. Rivals take it for about 3 s each, and a new one comes as each ends, so eight always queue.
A player installs a small build.

Expected: once it has had a place, the install ends within 15 s.
With CONTROL=1 the player downloads one file of that size.
"""

import time
from pathlib import Path

from harness import CONTROL, need, noise, say, verdict
from harness.cases.core import PROGRESS, Fleet, Player, home

lab = Fleet("8Mbit", "8Mbit", settings={0: "max_connections = 1"}).found(1)
lab.title("rival", 1.5e6)
lab.title("file", 3e5)
Path("build").mkdir()
Path("build/pack").write_bytes(noise("pack", 300_000))
lab.admin("publish build --name game-1", quiet=True)
on = home(lab)
tokens = iter(lab.token(*[f"console-{n}" for n in range(300)], "--valid-for", "1h").split())
rivals, player, began, waits = [], None, time.time(), []
while time.time() < began + 170 and not (player and player.end()):
    waits += [round(it.events(PROGRESS)[0].at - it.began) for it in rivals if it.process.poll() == 0]
    rivals = [it for it in rivals if it.process.poll() is None]
    if len(rivals) < 9:
        rivals.append(Player(lab, on, "rival", next(tokens), unicast=True, cap=4e6))
    if not player and time.time() > began + 18:
        player = Player(lab, on, "file" if CONTROL else "game-1", next(tokens), unicast=True, folder=not CONTROL)
    time.sleep(0.2)
say("The rivals waited", waits)
print(player.story(player.began))
need(waits, "no rival ended")
took = (player.end().at if player.end() else time.time()) - player.began
verdict(took > max(waits) + 15, f"It took {took:.0f} s, and no rival waited over {max(waits)} s.")
