"""Three players each install a build once, by multicast. The operator then runs `tidecast report` for that build.

Expected: it reports three downloads, all by channel.

With CONTROL=1 the title is a single file with the same bytes.
"""

import time

from harness import CONTROL, MB, ended, need, noise, verdict
from harness.bridge import host
from harness.cases.operator import report, start_get
from harness.folders import write
from harness.provider import Provider

PLAYERS = 3
lab = Provider().found(3)
lab.set_map()
write("source", {"game.pak": noise("game", 20 * MB)})
lab.admin("publish", "source/game.pak" if CONTROL else "source", "--name", "game-1")
for get in [start_get(lab, host(f"home{n}", 200 + n), "game-1") for n in range(PLAYERS)]:
    need(ended(get, 60) == 0, "a download failed")
time.sleep(3)
answer = report(lab, "game-1")
routes = {route: it["downloads"] for route, it in answer["routes"].items()}
verdict(
    answer["downloads"] != PLAYERS or routes != {"channel": PLAYERS},
    f"{PLAYERS} players got it by multicast, and the report has {answer['downloads']} downloads, by {routes}",
)
