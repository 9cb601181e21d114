"""A provider withdraws a build while a player preloads it, and tells the player so. The mirror then releases it.

Expected: in an outage the mirror does not give the withdrawn build. CONTROL=1 has the player also hear that refusal
under the build's own name.
"""

from harness import CONTROL, MB, ended, need, noise, say, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
write("game-1", {"levels": noise(1, MB)})
write("game-2", {"levels": noise(2, 8 * MB)})
platform.release("game-1", "live", fleet)
platform.must("publish --export export game-2 --name game-2 --preload", quiet=True)
fleet.admin("import export/private/bundles/game-2")
fleet.admin("branch set live game-2 --release-in 1h")
home = host("home", 200)
player = platform.get(home, "live", "game", (fleet, "p"), options="--preload --max-rate 2Mbit")
player.await_words("% of")
fleet.admin("branch set live game-1")
fleet.admin("withdraw game-2")
need(ended(player.process, 40) == 1 and "withdrawn" in player.log(), player.log())
say(player.log())
if CONTROL:
    told = platform.get(home, "game-2", "game", (fleet, "p"))
    need(ended(told.process, 30) == 1 and "withdrawn" in told.log(), told.log())
platform.must("branch set --export export live game-2", quiet=True)
fleet.kill()
player = platform.get(home, "live", "game", (fleet, "p"))
has_it = player.has_installed("game-2", 20)
say(player.log())
verdict(has_it, f"the withdrawn build was installed: {has_it}; the mirror sent {platform.sent_to(200)} bytes")
