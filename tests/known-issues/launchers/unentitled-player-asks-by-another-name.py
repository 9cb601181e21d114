"""A provider tells a player that they are not entitled to a branch. In an outage they ask for its build by name.

Expected: the mirror does not give it. CONTROL=1 has them refused under the build's name.
"""

import time

from harness import CONTROL, MB, ended, need, noise, say, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
write("game-1", {"levels": noise(1, MB)})
platform.release("game-1", "live", fleet)
home = host("home", 200)
CASES = {"pinner": ("live", "game-1")}
for identity, (first, later) in CASES.items():
    fleet.token_file(identity, "--title another")
    told = platform.get(home, later if CONTROL else first, identity, (fleet, identity))
    need(ended(told.process, 30) == 1 and "not for this title" in told.log(), told.log())
fleet.kill()
players = [platform.get(home, later, identity, (fleet, identity)) for identity, (_, later) in CASES.items()]
end = time.monotonic() + 20
served = [it.folder for it in players if it.has_installed("game-1", max(end - time.monotonic(), 0.1))]
say(*(it.log() for it in players))
verdict(served, f"unentitled players who have the game: {served}; the mirror sent {platform.sent_to(200)} bytes")
