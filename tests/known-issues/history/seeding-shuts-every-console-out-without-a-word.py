"""`seed-archive --from 0` leaves the fleet with no token key, and does not say so.

1. Back up three edges and their archive. Rotate the token key, and remove the old one. (CONTROL=1 keeps it.)
2. Restore the backup, which serves. Follow the manual: move the archive aside, and seed it from edge 0.

Expected: the fleet serves afterwards, or the command warns that it trusts no token key.
"""

import os
import re
import time

from harness import CONTROL, need, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish("game")
machines = "host-0", "host-1", "host-2", "fleet.archive"
lab.back_up(*machines)
old_key = re.search(r"old key (\w+)", lab.admin("token-key rotate").text)[1]
if not CONTROL:
    lab.admin(f"token-key remove {old_key}")
lab.stop()
lab.restore(*machines)
lab.start(0, 1, 2)
need(lab.can_serve(30), "the restored fleet does not serve")
os.rename("fleet.archive", "aside")
seeded = lab.admin("seed-archive --give-up-later-changes --from 0")
time.sleep(3)
serves = lab.can_serve(15)
verdict(not serves and "key" not in seeded.text, f"it said {seeded.text.strip()!r}, and the fleet serves: {serves}")
