"""After a restore from before the format rose, a studio's returning publishes are overtaken by their own restrictions.

1. Back up a fleet of 0.6 (TIDECAST_0_6), in which `hawk-1` is withdrawn, and upgrade it (CONTROL=1: back it up then).
2. The studio publishes `hawk-1` again and puts it off. It publishes `hawk-2` and withdraws it.
3. Restore two edges and the archive. The third returns.

Expected (backup.md): `hawk-1` is back, and `hawk-2` keeps its bytes.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, PROGRAM, need, outages, until, verdict
from harness.commands import date
from harness.lab import Lab

lab = Lab()


def back_up():
    time.sleep(1)
    lab.back_up(*outages.RESTORED)


def await_rise():
    need(until(lambda: lab.status()["format"] == 2, 20), "the format has not risen")


lab.program = os.environ["TIDECAST_0_6"]
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-studio hawk --dir hawk")
lab.publish("hawk-1", fleet="hawk")
lab.must("withdraw --fleet hawk hawk-1")
if not CONTROL:
    back_up()
lab.program = PROGRAM
lab.reinstall_in_turn(0, 1, 2)
await_rise()
if CONTROL:
    back_up()
lab.publish("hawk-1", fleet="hawk", options=f"--unchecked --release-at {date(time.time() + 1000)}")
lab.must(f"reschedule --fleet hawk hawk-1 --release-at {date(time.time() + 2000)}")
lab.publish("hawk-2", fleet="hawk")
lab.must("withdraw --fleet hawk hawk-2")
outages.restore_without_edge_2(lab)
outages.bring_back_edge_2(lab)
await_rise()
is_lost = not until(lambda: not lab.titles()["hawk-1"]["withdrawn"], 15)
Path("other").write_bytes(os.urandom(1000))
is_rebound = lab.run("publish --fleet hawk other --name hawk-2 --unchecked").code == 0
verdict(is_lost or is_rebound, f"hawk-1 is lost: {is_lost}, and hawk-2 took other bytes: {is_rebound}")
