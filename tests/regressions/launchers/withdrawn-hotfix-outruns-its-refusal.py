"""A provider has withdrawn a small hotfix, and has said so to this player. The mirror's branch still names it.

In an outage the stored refusal is recalled once the index has come, but the install stays on the mirror until the
guide's next tick, and a small patch is over by then. CONTROL=1 makes the patch too long for that.
"""

from harness import CONTROL, MB, ended, need, noise, say, sh, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "10Mbit")
write("game-1", {"levels": noise(1, MB), "fix": b"old"})
write("game-2", {"levels": noise(1, MB), "fix": noise(2, 5 * MB if CONTROL else 2000)})
platform.release("game-1", "live", fleet)
home = host("home", 200)
need(platform.get(home, "live", "game", (fleet, "p")).has_installed("game-1"), "game-1 was not installed")
platform.release("game-2", "live", fleet)
fleet.admin("branch back live")
fleet.admin("withdraw game-2")
told = platform.get(home, "game-2", "game", (fleet, "p"))
need(ended(told.process, 30) == 1 and "withdrawn" in told.log(), told.log())
fleet.kill()
for n in range(6):
    sh(f"cp -a game game{n}")
players = [platform.get(home, "live", f"game{n}", (fleet, "p"), options="--timeout 20s") for n in range(6)]
count = sum(it.has_installed("game-2", 40) for it in players)
say(players[0].log())
verdict(count, f"{count} of 6 installed the withdrawn build; the mirror sent {platform.sent_to(200)} bytes")
