"""A timed move to another build does not say that it came too late to call the first move off.

`live` is to move to the held build `bad`, for which a player waits. 1 s before that, the studio schedules `fix` for
tomorrow instead, and "any other move calls it off". Its line to the edges is down for 2.5 s.
CONTROL=1 leaves the line up.

Expected: the player does not get `bad`, or else the command fails or warns that it came too late.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, background, ended, need, sh, verdict
from harness.cases.studio import sleep_until
from harness.commands import date
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish_build("old")
for name in "bad", "fix":
    lab.publish_build(name, "--hold")
lab.admin("branch set live old")
moment = int(time.time()) + 6
lab.admin(f"branch set live bad --release-at {date(moment)}")
player = background([lab.program, *"get --fleet fleet bad --wait --unicast-only -o game".split()], "player.log")
port = re.search(r"peer_address = .*:(\d+)", Path("fleet/fleet.toml").read_text())[1]
need(time.time() < moment - 2, "the set-up was too slow")
sleep_until(moment - 1)
rule = "" if CONTROL else f"ip saddr 127.0.0.1 udp dport {port} drop;"
sh("nft", f"table inet wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")
job = lab.spawn("branch set live fix --release-in 24h --fleet fleet")
sleep_until(moment + 1.5)
sh("nft delete table inet wall")
done, has_it = lab.finish(job), ended(player, 2) == 0
verdict(
    has_it and done.code == 0 and done.text == done.out,
    f"the command exited {done.code} with {done.text.strip()!r}. The player has `bad`: {has_it}. "
    f"live gives {lab.installs('live')}",
)
