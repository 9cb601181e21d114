"""An embargoed title is being uploaded, over a line of 20 Mbit/s, when the edge that takes it is revoked.

`certificate revoke` promises to shut a certificate out with its open connections.
Expected: once it has returned, that edge gets no more of the title. CONTROL=1 revokes an edge before the publish begins.
"""

from harness.cases.revoked_upload import play
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
play(lab, "fleet", "secret")
