"""A provider rolls back and puts a build off, while a player downloads it. The edge refuses it as unreleased.

The install turns to the earlier build, whose offer lifts the refusal of the later one. In an outage the mirror then
gives the refused build. CONTROL=1 withdraws the build instead, and that refusal stands.
"""

import time

from harness import CONTROL, MB, ended, need, noise, say, sh, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
write("game-1", {"levels": noise(1, MB)})
write("game-2", {"levels": noise(2, 20 * MB)})
platform.release("game-1", "live", fleet)
platform.release("game-2", "live", fleet)
home = host("home", 200)
player = platform.get(home, "live", "game", (fleet, "p"), options="--wait --max-rate 2Mbit")
player.await_words("% of")
fleet.admin("branch back live")
fleet.admin("withdraw game-2" if CONTROL else "reschedule game-2 --release-in 7d")
ended(player.process, 60)
print(player.log())
need(platform.get(home, "live", "game", (fleet, "p")).has_installed("game-1"), "game-1 was not installed")
say("Refusals on the disk:", sh("ls tidecast-0 | grep -c refusal", check=False))
fleet.kill()
player = platform.get(home, "live", "game", (fleet, "p"), options="--wait")
has_it = player.has_installed("game-2", 25)
time.sleep(1)
print(player.log())
verdict(
    has_it, f"the refused build {'came' if has_it else 'did not come'}; the mirror sent {platform.sent_to(200)} bytes"
)
