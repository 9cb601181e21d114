"""A provider refuses players a branch, as not theirs or as unreleased. In an outage they ask for its build by name.

Expected: the mirror gives them none of it, but does give a game that they own, by either name.
CONTROL=1 has them refused under the build's name.
"""

import time

from harness import CONTROL, MB, bug, ended, need, noise, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29", 'outage_wait = "5s"')
fleet.allow_newcomers("5s", "100Mbit")
for branch in "game", "owned", "later":
    write(f"{branch}-1", {"levels": noise(branch, MB)})
    platform.release(f"{branch}-1", branch, *([] if branch == "later" else [fleet]))
fleet.admin("import export/private/bundles/later-1 --release-in 1h")
fleet.admin("branch set later later-1 --release-in 1h")
fleet.token_file("player", "--title owned --title later")
home, other_home = host("home", 200), host("other-home", 201)

REFUSED = {"game": "not for this title", "later": "not released"}
for branch, words in REFUSED.items():
    told = platform.get(home, f"{branch}-1" if CONTROL else branch, branch, (fleet, "player"), options="--timeout 3s")
    need(ended(told.process, 30) == 1 and words in told.log(), told.log())

fleet.kill()
pinners = {branch: platform.get(home, f"{branch}-1", branch, (fleet, "player")) for branch in REFUSED}
end = time.monotonic() + 20
for owner in [platform.get(other_home, name, name, (fleet, "player")) for name in ("owned", "owned-1")]:
    if not owner.has_installed("owned-1", 40):
        bug(f"a player was kept from a game that they own: {owner.log()}")
served = [branch for branch, it in pinners.items() if it.has_installed(f"{branch}-1", max(end - time.monotonic(), 0.1))]
sent = platform.sent_to(200)
# A build's branch file says which branches have it.
verdict(served or sent > 100_000, f"refused games that were installed: {served}; the mirror sent {sent} bytes")
