"""After a restore, `certificate renew` exits 0 and gives an edge a certificate that is revoked already.

1. Back up three edges and the fleet's folder. The archive is a server, and is never rolled back.
2. Replace edge 2's machine at the same address. Renew every certificate, and revoke the superseded ones.
3. Restore the backup, and start the edges. The server refuses their old certificates, so they know of no revocation.
4. Run `certificate renew`. (CONTROL=1 does so before the edges start, and installs their folders.)

Expected (H20): `renew` gives no certificate that is revoked already.
"""

import json
import shutil
import time

from harness import CONTROL, PROGRAM, background, need, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3, "--archive", "tidecast://127.0.0.1:7000")
background([PROGRAM, "archive", "--config", "fleet.archive/archive.toml"], "archive.log")
lab.bring_up(0, 1, 2)
restored = "host-0", "host-1", "host-2", "fleet"
lab.back_up(*restored)

lab.admin("drain 2")
lab.edges.pop(2).wait(30)
lab.admin(f"replace-edge 2 {lab.host(2)}")
shutil.rmtree("host-2")
lab.bring_up(2)
lab.admin("certificate renew")
lab.admin("certificate revoke --superseded")

lab.stop()
lab.restore(*restored)
if CONTROL:
    lab.run("certificate renew --fleet fleet")
    lab.install(0, 1, 2)
    lab.start(0, 1, 2)
else:
    lab.start(0, 1, 2)
    time.sleep(5)
    need(lab.run("status --fleet fleet").code == 1, "the edges serve with revoked certificates")
    # It sends no key to an edge that it knows to be revoked, and then says to install the folders by hand.
    renewal = lab.run("certificate renew --fleet fleet")
    if renewal.code:
        need(renewal.code == 1 and "copy edge.pem" in renewal.text, "renew failed for another reason")
        lab.stop()
        lab.install(0, 1, 2)
        lab.start(0, 1, 2)
need(lab.can_serve(40), "the restored fleet does not serve")
is_ready = lab.is_ready(seconds=15)
lab.run("status --fleet fleet")
listed = json.loads(lab.admin("certificate list --json", quiet=True).out)
states = [it["state"] for it in listed if it["holder"] == "edge-2"]
verdict(
    "current" not in states, f"edge 2's certificates are {states}, and the fleet is {'' if is_ready else 'not '}ready"
)
