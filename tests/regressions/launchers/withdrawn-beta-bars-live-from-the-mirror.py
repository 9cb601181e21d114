"""A player is told that the build on `beta` is withdrawn. The studio rolls `beta` back to the build that `live` has,
and an edge serves the player `live`. Later the fleet is down, and the player installs `live` again.

Expected: the mirror serves `live`, whose build was never withdrawn. CONTROL=1 leaves the refused `get` out.
"""

from harness import CONTROL, MB, ended, need, noise, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
home, player = host("home", 200), (fleet, "p")


def at_both(line):
    platform.must(f"{line} --export export", quiet=True)
    fleet.admin(line)


for build in "game-1", "game-2":
    write(build, {"levels": noise(build, MB)})
    platform.release(build, "beta", fleet)
fleet.token_file("p", "--title live --title beta")
at_both("branch set live game-1")
at_both("withdraw game-2")
if not CONTROL:
    told = platform.get(home, "beta", "told", player, options="--timeout 3s")
    need(ended(told.process, 30) == 1 and "withdrawn" in told.log(), told.log())
at_both("branch back beta")
need(platform.get(home, "live", "served", player).has_installed("game-1", 30), "the edge did not serve live")
fleet.kill()
again = platform.get(home, "live", "again", player, options="--wait")
verdict(not again.has_installed("game-1", 30), f"in the outage, get said: {again.log()[-400:]}")
