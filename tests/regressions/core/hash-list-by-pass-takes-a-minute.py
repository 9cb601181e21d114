"""A console whose edge has died gets one piece of the hash list by its pass about every 10 s, where it should get three a second.

1. Six consoles begin to install a build of 47 MB, which their lines bring in 13 s. Their edge is killed at once.
2. The other two edges are full, so the consoles go on by their passes. Each needs a hash list of 6 kB, which is six pieces.

Expected: all have finished 30 s after the kill.
With CONTROL=1 the edge is stopped with SIGTERM, so that it closes their connections. They still have only their passes.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, need, noise, until, verdict
from harness.cases.core import PROGRESS, Player, home, nearly_full_fleet

lab = nearly_full_fleet("10Mbit", "32Mbit")
Path("game").mkdir()
Path("game/pack").write_bytes(noise(1, 45 * MB))
lab.admin("publish game --name game", quiet=True)
need(lab.is_ready(), "the fleet is not ready")
homes, tokens = [home(lab) for _ in range(6)], lab.token(*[f"console-{n}" for n in range(6)]).split()
players = [Player(lab, on, "game", token, folder=True, edges=[2]) for on, token in zip(homes, tokens)]
need(until(lambda: all(it.received() > 300_000 for it in players), 10, 0.02), "the consoles got no rows")
killed = time.time()
lab.stop(2, how=signal.SIGTERM if CONTROL else signal.SIGKILL)

until(lambda: all(it.end() for it in players), 80)
need(all(lab.metric(n, "connections") == 1 and not it.end() for n, it in enumerate(lab.fillers)), "a place came free")
took = [it.end().at - killed if it.end() and not it.end().reason else float("inf") for it in players]
for it, seconds in zip(players, took):
    last_row = max(row.at for row in it.events(PROGRESS) if row.proven < 40 * MB) - killed
    print(f"A console had its last row {last_row:.0f} s after the kill, and finished after {seconds:.0f} s.")
verdict(max(took) > 30, f"The slowest console finished {max(took):.0f} s after the kill.")
