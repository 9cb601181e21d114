"""The archive is down, and the removal of the edge that leads waits for it. All three edges run, and the fleet serves.

Expected: `network feed` works, since it needs no archive. CONTROL=1 leaves out `remove-edge`.
"""

import os
from pathlib import Path

from harness import CONTROL, need, verdict
from harness.cases.history import leader_of
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
os.rename("fleet.archive", "away")
lab.unconfirmed("revoke somebody")
leader = leader_of(lab)
if not CONTROL:
    lab.unconfirmed(f"remove-edge {leader}")
need(lab.can_serve(20) and leader_of(lab) == leader, "the fleet does not serve, or has another leader")
Path("change").write_text("10.1.0.1, new\n")
sent = lab.run("network feed --fleet fleet change")
need(lab.status()["can_serve"], "the fleet does not serve")
link = link_of(lab, "10.1.0.1")
verdict(sent.code != 0 or link != "new", f"the feed exited {sent.code}, and the home is on {link}")
