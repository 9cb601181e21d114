"""A studio is uploading an embargoed title when the operator revokes the edge that takes it. The studio's folder is not told.

Expected: once `certificate revoke` has returned, that edge gets no more of the title. CONTROL=1 revokes an edge first.
"""

from harness.cases.revoked_upload import play
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-studio kestrel --dir ci")
play(lab, "ci", "kestrel-secret")
