"""An edge that is upgraded straight from 0.5, beside others of 0.5, must say why it does not serve.

1. Three edges of 0.5 (TIDECAST_0_5) have a title and a ban. One is upgraded.
2. The other two are stopped and upgraded as well.

Expected: the first names an edge that is too old, while the other two serve on. Then the whole fleet serves, with its ban.
"""

import os
import signal

from harness import PROGRAM, bug, fine, need, until
from harness.lab import Lab

lab = Lab()
lab.program = os.environ["TIDECAST_0_5"]
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish("game")
lab.admin("revoke thief")
lab.stop(0, how=signal.SIGTERM)
lab.program = PROGRAM
lab.start(0)
if not until(lambda: "which is older than 0.6" in lab.run("status --fleet fleet", quiet=True).text, 20):
    bug("`status` names no edge that is too old")
need(until(lambda: lab.gets("game"), 30), "the edges of 0.5 do not serve")
lab.stop(1, 2, how=signal.SIGTERM)
lab.start(1, 2)
if not (lab.is_ready() and lab.gets("game")) or lab.gets("game", console="thief"):
    bug("the upgraded fleet does not serve as it did")
fine("the old edge was named, and the fleet carried on")
