"""`replace-edge` at the same address, run again after it exited 3, revokes the new machine's certificate and exits 0.

1. With the archive down, drain edge 2 and replace it at the same address. That exits 3.
2. Install the folder on the new machine, and wait until the fleet is ready. The archive returns.
3. Run the same command again, as after any exit 3. (CONTROL=1 leaves that out.)

Expected (I21, C12): "A refused or repeated `add-edge` or `replace-edge` changes nothing".
"""

import os
import shutil
import time

from harness import CONTROL, need, until, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
os.rename("fleet.archive", "away")
lab.admin("drain 2")
lab.edges.pop(2).wait(30)
command = f"replace-edge 2 {lab.host(2)}"
lab.unconfirmed(command)
shutil.rmtree("host-2")
lab.bring_up(2)
os.rename("away", "fleet.archive")
need(until(lambda: not lab.status()["archive_fault"], 30), "the archive is not back")
if not CONTROL:
    lab.run(f"{command} --fleet fleet")
time.sleep(3)
error = lab.status()["edges"][2]["error"]
verdict(error, f"the new machine: {error or 'it serves'}")
