"""An `import` that puts a release off does not say that it came too late, as `publish` and `reschedule` do.

A build is due at a set time, and a player waits for it. 1 s before that, the bundle is imported again with a later
time. The operator's line to the edges is down for 2.5 s. CONTROL=1 uses `reschedule`.

Expected: the player does not get the build, or else the command fails or warns that it came too late.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, background, ended, need, sh, verdict
from harness.cases.studio import sleep_until
from harness.commands import date
from harness.folders import small_game
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.must("publish", "--export", "export", small_game("new"), "--name", "new", "--hold", quiet=True)
moment = int(time.time()) + 8
lab.admin(f"import export/private/bundles/new --release-at {date(moment)}")
player = background([lab.program, *"get --fleet fleet new --wait --unicast-only -o game".split()], "player.log")
port = re.search(r"peer_address = .*:(\d+)", Path("fleet/fleet.toml").read_text())[1]
need(time.time() < moment - 2, "the set-up was too slow")
sleep_until(moment - 1)
rule = f"ip saddr 127.0.0.1 udp dport {port} drop;"
sh("nft", f"table inet wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")
command = "reschedule new" if CONTROL else "import export/private/bundles/new"
job = lab.spawn(f"{command} --release-in 24h --fleet fleet")
sleep_until(moment + 1.5)
sh("nft delete table inet wall")
done, has_it = lab.finish(job), ended(player, 2) == 0
verdict(
    has_it and done.code == 0 and "late" not in done.text,
    f"the command exited {done.code} with {done.text.strip()!r}, and the player has the build: {has_it}",
)
