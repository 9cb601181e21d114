"""A release that is called off before its time is still made by an edge that has just been cut off, with no warning.

A player has a preload, and waits for the branch's move at edge 2. That edge loses its peers 0.7 s before the move, and
the studio calls the move off 0.6 s before it. The other two edges take that at once.

Expected: the player does not get the new build, or else the command fails or warns that it came too late.
With CONTROL=1 the edge is not cut off.
"""

import time
from pathlib import Path

from harness import CONTROL, background, ended, inside, need, say, sh, verdict
from harness.bridge import host, v4
from harness.cases.studio import sleep_until
from harness.commands import date
from harness.folders import small_game
from harness.provider import Provider

lab = Provider(threads=1).found(3)
lab.admin("publish", small_game("old"), "--name", "old", quiet=True)
lab.admin("publish", small_game("new"), "--name", "new", "--preload", quiet=True)
lab.admin("branch set live old")
Path("token").write_text(lab.token("player"))
home = host("home", 200)
for n in (0, 1):
    sh(f"ip route add blackhole {v4(200)}", on=f"edge{n}")


def get(*words):
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only"
    return background([*inside(home), lab.program, "get", "-o", "game", *player, *words], "player.log")


need(ended(get("live"), 30) == 0, "the old build was not installed")
moment = int(time.time()) + 12
lab.admin(f"branch set live new --release-at {date(moment)}")
need(ended(get("live", "--preload"), 8) == 0, "the preload failed")
player = get("new", "--wait")
need(time.time() < moment - 2, "the set-up was too slow")
sleep_until(moment - 0.7)
if not CONTROL:
    rules = f"ip saddr {v4(1)}-{v4(99)} drop;"
    sh("nft", f"table inet wall {{ chain in {{ type filter hook input priority 0; {rules} }}; }}", on="edge2")
sleep_until(moment - 0.6)
done = lab.run("branch set --fleet fleet live old")
say(f"The command returned {time.time() - moment:+.1f} s from the move's time")
ended(player, 5)
print(Path("player.log").read_text())
lab.admin("list")
has = Path("game/version.txt").read_text()
is_silent = done.code == 0 and done.text == done.out
verdict(
    has == "new" and is_silent, f"the command exited {done.code} with {done.text.strip()!r}, and the player has {has}"
)
