"""A lost map waits for the format, the format waits for a dead edge, and that edge's removal waits for the lost map.

1. A fleet of 0.6 is backed up and upgraded. Its map then gets `refuse_outsiders`, which needs format 2.
2. Edges 0 and 1, the archive and the folder are restored from that backup, while edge 2 is off. They serve.
3. Edge 1 dies for good. Edge 2 is started, so that most voters run again.

Expected: the fleet serves and takes a ban, at the latest once edge 1 has been removed.
CONTROL=1 sets the same map without `refuse_outsiders`.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, PROGRAM, need, until, verdict
from harness.lab import Lab
from harness.outages import back_up, restore_without_edge_2

lab = Lab()
lab.program = os.environ["TIDECAST_0_6"]
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish("game")
back_up(lab)
lab.program = PROGRAM
for n in range(3):
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n)
    need(lab.is_ready(), "an upgraded edge is not ready")
need(until(lambda: lab.status()["format"] == 2, 20), "the format has not risen")
policy = "" if CONTROL else "refuse_outsiders = true\n"
Path("map.toml").write_text(policy + "[[link]]\nname = 'all'\nrate = '1Gbit'\nprefixes = ['127.0.0.0/8']\n")
lab.admin("network set map.toml")
restore_without_edge_2(lab)
lab.stop(1)
lab.start(2)
if not lab.can_serve(15):
    for command in "status", "remove-edge 1 --force", "continue-without 1":
        lab.run(f"{command} --fleet fleet")
serves = lab.can_serve(5) and lab.gets("game")
banned = serves and lab.run("revoke --fleet fleet bob").code == 0
verdict(
    not banned, f"two of three voters and the archive run. It serves: {bool(serves)}. It takes a ban: {bool(banned)}"
)
