"""A preload that 0.5 (TIDECAST_0_5) published is withdrawn after its base, once the edge is upgraded.

Expected: it comes back from its folder. That used to be refused.
"""

import os
import time
from pathlib import Path

from harness import PROGRAM, noise, verdict
from harness.commands import last_line
from harness.lab import Lab

os.environ["TIDECAST_PRODUCT"] = "game"
lab = Lab()
lab.program = os.environ["TIDECAST_0_5"]
lab.init(1)
lab.bring_up(0)
for build, options in ("game-1", ""), ("game-2", "--preload"):
    Path(build).mkdir()
    Path(build, "version").write_text(build)
    Path(build, "pack").write_bytes(build.encode() + noise(1, 200_000))
    lab.admin(f"publish {build} --name {build} {options}")
lab.admin("withdraw game-1")
lab.admin("branch set live game-2")
lab.program = PROGRAM
lab.reinstall_in_turn(0)
# The edge gives the history the indexes that 0.5 left out of it.
time.sleep(10)
lab.admin("withdraw game-2")
again = lab.run("publish game-2 --name game-2 --preload --fleet fleet")
verdict(again.code != 0 or lab.installs("live") != "game-2", last_line(again))
