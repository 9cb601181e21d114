"""A `withdraw` that is repeated after a restore no longer keeps its title out, if the leader then ran 0.5.

1. Back up a fleet of 0.5 (TIDECAST_0_5), and publish `leak`. Edge 2 goes down. Withdraw `leak`.
2. Restore the other two and the archive, and repeat the withdrawal, as backup.md says. It is refused.
3. Upgrade those two (CONTROL=1: before the repeated withdrawal). Edge 2 returns, upgraded too.

Expected (backup.md): "it is refused, but the title then returns withdrawn".
"""

import os
import signal
import time

from harness import CONTROL, need, until, verdict
from harness.lab import Lab
from harness.outages import RESTORED, back_up, bring_back_edge_2


def case(lab):
    old = os.environ["TIDECAST_0_5"]
    new, lab.program = lab.program, old
    lab.init(3)
    lab.bring_up(0, 1, 2)
    back_up(lab)
    lab.publish("leak")
    lab.publish("marker")
    need(until(lambda: all(2 in it["held_by"] for it in lab.titles().values()), 30), "edge 2 lacks a title")
    time.sleep(1)
    lab.stop(2)
    need(until(lambda: lab.run("withdraw", "--fleet", "fleet", "leak").code == 0, 30), "the withdrawal failed")
    lab.stop()
    lab.restore(*RESTORED)
    lab.program = new
    lab.start(0, 1, program=new if CONTROL else old)
    need(lab.can_serve(60), "the restored fleet does not serve")
    need(lab.run("withdraw", "--fleet", "fleet", "leak").code == 1, "the withdrawal was not refused")
    lab.stop(how=signal.SIGTERM)
    lab.start(0, 1)
    need(lab.can_serve(60), "the upgraded fleet does not serve")
    bring_back_edge_2(lab)
    lab.admin("list")
    if until(lambda: lab.gets("leak"), 5):
        return True, "a player has downloaded the title that was withdrawn twice"
    return False, "the title stays out"


verdict(*case(Lab()))
