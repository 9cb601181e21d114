"""`seed-archive --from folder` lets an older move of a branch undo a later, confirmed rollback and removal.

1. Back up three edges and their archive, with `live` and `beta` at game-1. Move both to game-2. (CONTROL=1 doesn't.)
2. Restore the backup. Another admin moves both to game-2, finds it bad, rolls `live` back and removes `beta`.
3. `status` says that changes are lost. Follow the manual: move the archive aside, and seed it from the folder.

Expected (C11, backup.md): the edges bring back their rollbacks and removals, since neither branch has changed since.
"""

import os

from harness import CONTROL, need, until, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-admin ana --dir ana")
lab.publish_build("game-1")
lab.publish_build("game-2")
for branch in "live", "beta":
    lab.admin(f"branch set {branch} game-1")
machines = "host-0", "host-1", "host-2", "fleet.archive"
lab.back_up(*machines)
lab.admin("token-key rotate")
for branch in () if CONTROL else ("live", "beta"):
    lab.admin(f"branch set {branch} game-2")

lab.stop()
lab.restore(*machines)
lab.start(0, 1, 2)
need(lab.can_serve(30, "ana"), "the restored fleet does not serve")
for change in "set live game-2", "set beta game-2", "back live", "remove beta":
    lab.must(f"branch {change} --fleet ana")
lab.publish("marker", "ana")
need(lab.run("status --fleet fleet", quiet=True).code == 1, "status misses the loss")

os.rename("fleet.archive", "aside")
lab.admin("seed-archive --give-up-later-changes --from folder")
need(lab.can_serve(30) and until(lambda: "marker" in lab.titles(), 30), "the edges brought nothing back")
until(lambda: "game-2" not in lab.admin("branch list", quiet=True).out, 10, 1)
got, status = [lab.installs("live"), lab.installs("beta")], lab.run("status --fleet fleet", quiet=True)
verdict(got != ["game-1", None], f"live gives {got[0]}, beta gives {got[1]}, and status exits {status.code}")
