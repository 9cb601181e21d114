"""The folder for refusals is there but can't be written, as when its disk has been remounted read-only. A player is
told of a ban, and asks again in an outage.

Expected: the refusal goes to the home folder, or "with no folder that it can use, the library keeps off the mirror"
(docs/sdk/launcher.md). CONTROL=1 leaves the folder writable.
"""

import os

from harness import CONTROL, MB, ended, need, noise, sh, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
sh("mkdir -p player small; mount -t tmpfs -o size=64m none small; mkdir -m 700 small/tidecast-0")
if not CONTROL:
    sh("mount -o remount,ro small")
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
write("game-1", {"levels": noise(1, MB)})
platform.release("game-1", "live", fleet)
fleet.token_file("p")
fleet.admin("revoke p")
home = host("home", 200)
os.environ.update(TMPDIR=str(platform.root / "small"), HOME=str(platform.root / "player"))
told = platform.get(home, "live", "told", (fleet, "p"), options="--timeout 3s")
need(ended(told.process, 30) == 1 and "revoked" in told.log(), told.log())
fleet.kill()
again = platform.get(home, "live", "again", (fleet, "p"), options="--wait")
verdict(again.has_installed("game-1", 25), f"in the outage, get said: {again.log()[-400:]}")
