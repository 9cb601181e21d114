"""`seed-archive --from N` drops the confirmed bans and publishes of the folder's copy, and says nothing of them.

1. Back up three edges and their archive. Revoke `cheat`, withdraw `leak` and publish `patch`. All three exit 0.
2. Restore the edges and the archive, and publish `later` from another admin's folder. `status` says that changes are lost.
3. Follow the manual: move the archive aside, and seed it `--from 0`, which has `later`. (CONTROL=1: `--from folder`.)

Expected (backup.md): "The other copies' bans and publishes return, and the command names each title that can't".
"""

import os

from harness import CONTROL, need, until, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-admin ana --dir ana")
lab.publish("game")
lab.publish("leak")
machines = "host-0", "host-1", "host-2", "fleet.archive"
lab.back_up(*machines)
lab.admin("revoke cheat")
lab.admin("withdraw leak")
lab.publish("patch")
lab.stop()
lab.restore(*machines)
lab.start(0, 1, 2)
need(lab.can_serve(30, "ana"), "the restored fleet does not serve")
lab.publish("later", "ana")
need(lab.run("status --fleet fleet").code == 1, "status misses the loss")

os.rename("fleet.archive", "aside")
seeded = lab.admin(f"seed-archive --give-up-later-changes --from {'folder' if CONTROL else 0}")


def lacking():
    if not lab.can_serve(30) or lab.run("list --fleet fleet", quiet=True).code:
        return ["the fleet does not serve"]
    titles = lab.titles()
    found = [f"{name} is neither listed nor named" for name in ("patch", "later") if name not in titles]
    found = [it for it in found if it.split()[0] not in seeded.text]
    found += ["the revoked console downloads"] * lab.gets("game", "cheat")
    return found + ["the withdrawn title is served"] * lab.gets("leak")


until(lambda: not lacking(), 25, 2)
found, status = lacking(), lab.run("status --fleet fleet")
verdict(found, f"seed-archive exited 0, status exits {status.code}, and {found or 'every ban and publish is back'}")
