"""A provider tells two players that a beta is not theirs. In an outage they ask for its build by the branch `live`,
which one of them owns. The other also asks for a build that has been rolled back, and so is on no branch.

Expected: only the owner gets anything from the mirror. CONTROL=1 has the other refused under the names that they use.
"""

import time

from harness import CONTROL, MB, bug, ended, need, noise, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
for build in "game-1", "game-2":
    write(build, {"levels": noise(build, MB)})
    platform.release(build, "beta", fleet)
for step in "back beta", "set live game-1":
    platform.must(f"branch {step} --export export", quiet=True)
    fleet.admin(f"branch {step}")
fleet.token_file("stranger", "--title another")
fleet.token_file("owner", "--title live")
home, owners_home = host("home", 200), host("owners-home", 201)

ASKED = ["live", "game-2"]
for identity, name in [("owner", "beta"), *(("stranger", it) for it in (ASKED if CONTROL else ["beta"]))]:
    told = platform.get(home, name, "told", (fleet, identity), options="--timeout 3s")
    need(ended(told.process, 30) == 1 and "not for this title" in told.log(), told.log())

fleet.kill()
strangers = [platform.get(home, name, f"by-{name}", (fleet, "stranger"), options="--wait") for name in ASKED]
if not (owner := platform.get(owners_home, "live", "owned", (fleet, "owner"))).has_installed("game-1", 60):
    bug(f"a refused beta kept its player from live: {owner.log()}")
end = time.monotonic() + 60
while time.monotonic() < end and any(it.process.poll() is None and "is not used" not in it.log() for it in strangers):
    time.sleep(0.2)
sent = platform.sent_to(200)
verdict(sent > 100_000 or any("is not used" not in it.log() for it in strangers), f"the mirror sent {sent} bytes")
