"""A check hears from the provider that a half-downloaded build is withdrawn, and deletes it. An outage follows.

Expected: the mirror, whose branch still names that build, does not give it.
CONTROL=1 has the update still running at the withdrawal, so that it hears that itself.
"""

from pathlib import Path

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
home = host("home", 200)
need(platform.get(home, "live", "game", (fleet, "p")).has_installed("game-1"), "no install")
platform.release("game-2", "live", fleet)
player = platform.get(home, "live", "game", (fleet, "p"), options="--max-rate 2Mbit")
player.await_words("% of")
if not CONTROL:
    player.process.kill()
need(list(Path("game/.tidecast").glob("*/update")), "no unfinished update")
fleet.admin("branch set live game-1")
fleet.admin("withdraw game-2")
ended(player.process, 40)
say(player.log()[-300:])
need(platform.get(home, "live", "game", (fleet, "p")).has_installed("game-1"), "no check")
need(not list(Path("game/.tidecast").glob("*/update")), "the check did not hear of the withdrawal")
fleet.kill()
player = platform.get(home, "live", "game", (fleet, "p"))
has_it = player.has_installed("game-2", 22)
say(player.log()[-400:])
verdict(has_it, f"the withdrawn build was installed: {has_it}; the mirror sent {platform.sent_to(200)} bytes")
