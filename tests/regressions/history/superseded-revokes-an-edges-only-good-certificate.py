"""`certificate revoke --superseded` revokes an edge's only good certificate, if the newer one has expired.

1. Renew edge 2 with a short life, and let that run out. (CONTROL=1 gives it an hour.)
2. Run `certificate revoke --superseded`.

Expected (--help, H18): it revokes only a certificate "whose holder has a newer one that is good".
"""

import json
import time

from harness import CONTROL, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin(f"certificate renew edge-2 --valid-for {'1h' if CONTROL else '2s'}")
time.sleep(4)
lab.run("certificate revoke --superseded --fleet fleet")
listed = json.loads(lab.admin("certificate list --json", quiet=True).out)
states = [it["state"] for it in listed if it["holder"] == "edge-2"]
verdict(set(states) <= {"revoked", "expired"}, f"edge 2's certificates are {states}")
