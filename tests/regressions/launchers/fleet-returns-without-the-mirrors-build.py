"""A build is released while a fleet is down, so that fleet can't import it. A player gets it from the mirror.

The fleet returns, and its branch still names the old build. The install must end with one build or the other,
and a second outage must lead to the mirror again. CONTROL=1 imports the build, held, before the outage.
"""

import time

from harness import CONTROL, MB, ended, noise, say, until, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "2Mbit")
write("game-1", {"levels": noise(1, MB)})
write("game-2", {"levels": noise(2, 20 * MB)})
platform.release("game-1", "live", fleet)
fleet.token_file("p")
platform.release("game-2", "live")
if CONTROL:
    fleet.admin("import export/private/bundles/game-2")
fleet.kill()
player = platform.get(host("home", 200), "live", "game", (fleet, "p"), options="--wait")
player.await_words("comes from the mirror")
until(lambda: platform.sent_to(200) > MB, 30)
fleet.start()
say("The fleet is back, and its branch names game-1.")
code = ended(player.process, 70)
if code is None:
    say("It has not ended. The fleet dies again.")
    fleet.kill()
    before = platform.sent_to(200)
    time.sleep(25)
    say("Bytes from the mirror since:", platform.sent_to(200) - before)
print(player.log())
verdict(code != 0, f"70 s after the fleet's return, get had the exit status {code}")
