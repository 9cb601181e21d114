"""A console whose token lists two branches loses its key pass when the first of them leaves its build, though the second still has it.

1. The build `v2` is on the branches `beta` and `live`. A player whose token lists both installs `live`.
2. The studio rolls `beta` back. The download goes on, as the token still allows it.
3. The player's edge dies, and the other edges are full.

Expected: it goes on by its pass, and finishes.
With CONTROL=1 the token lists `live` first.
"""

import time
from pathlib import Path

from harness import CONTROL, MB, need, noise, until, verdict, wait_for
from harness.cases.core import Player, home, nearly_full_fleet

lab = nearly_full_fleet()
for name, size in ("v1", 1), ("v2", 45 * MB):
    Path(name).mkdir()
    Path(name, "pack").write_bytes(noise(name, size))
    lab.admin(f"publish {name} --name {name} --no-patches", quiet=True)
    lab.admin(f"branch set beta {name}", quiet=True)
lab.admin("branch set live v2", quiet=True)
need(lab.is_ready(), "the fleet is not ready")

titles = "--title live --title beta" if CONTROL else "--title beta --title live"
player = Player(lab, home(lab), "live", lab.token(f"player {titles}"), folder=True, edges=[2])
wait_for(lambda: player.received() > MB, 10, "the console to get rows")
lab.admin("branch back beta")
wait_for(lambda: player.received() > 16 * MB, 20, "the download to go on after the rollback")
killed = time.time()
lab.stop(2)

until(player.end, 50)
need(all(lab.metric(n, "connections") == 1 and not it.end() for n, it in enumerate(lab.fillers)), "a place came free")
print(player.story(killed, killed))
wait, since = player.longest(killed, answers=False)
verdict(wait > 10, f"Its longest time with no data was {wait:.0f} s, from {since - killed:.0f} s after the kill.")
