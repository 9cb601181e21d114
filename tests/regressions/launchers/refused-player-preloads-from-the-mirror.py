"""A provider tells a player that a branch is not theirs. In an outage they preload its next build.

Expected: the mirror gives them none of it. CONTROL=1 has them refused under the very name that they ask for later.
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
write("game-2", {"levels": noise(2, 2 * MB)})
platform.release("game-1", "live", fleet)
platform.must("publish --export export game-2 --name game-2 --preload", quiet=True)
platform.must("branch set --export export live game-2 --release-in 1h", quiet=True)
fleet.admin("import export/private/bundles/game-2")
fleet.admin("branch set live game-2 --release-in 1h")
CASES = {
    "a": ("live", "live --preload"),
    "b": ("live", "game-2 --preload"),
    "c": ("live --preload", "game-2 --preload"),
}
homes = {who: host(f"home-{who}", 200 + n) for n, who in enumerate(CASES)}
for who, (first, later) in CASES.items():
    fleet.token_file(who, "--title another")
    told = platform.get(homes[who], later if CONTROL else first, who, (fleet, who))
    need(ended(told.process, 30) == 1 and "not for this title" in told.log(), told.log())
fleet.kill()
players = [platform.get(homes[who], later, who, (fleet, who)) for who, (_, later) in CASES.items()]
time.sleep(22)
say(*(it.log()[-300:] for it in players))
sent = {case: (players[n].process.poll(), platform.sent_to(200 + n)) for n, case in enumerate(CASES.values())}
verdict(any(it > 100_000 for _, it in sent.values()), f"(refused, asked): (exit, bytes from the mirror): {sent}")
