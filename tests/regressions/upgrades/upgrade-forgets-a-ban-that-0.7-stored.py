"""A launcher of 0.7 is told that its player is revoked. It is upgraded, and asks again in an outage.

Expected: the mirror is not used (O9). CONTROL=1 has the new program be told.
"""

import os

from harness import CONTROL, MB, ended, need, noise, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
write("game-1", {"levels": noise(1, MB)})
platform.release("game-1", "live", fleet)
fleet.token_file("p")
fleet.admin("revoke p")
home, new = host("home", 200), platform.program
platform.program = new if CONTROL else os.environ["TIDECAST_0_7"]
told = platform.get(home, "live", "told", (fleet, "p"), options="--timeout 3s")
need(ended(told.process, 30) == 1 and "revoked" in told.log(), told.log())
platform.program = new
fleet.kill()
again = platform.get(home, "live", "again", (fleet, "p"), options="--wait")
verdict(again.has_installed("game-1", 20), f"in the outage, get said: {again.log()[-300:]}")
