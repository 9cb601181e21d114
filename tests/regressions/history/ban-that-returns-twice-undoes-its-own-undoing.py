"""A ban that has returned once counts as new, and at a seeding undoes the confirmed changes that came after it.

1. Back up edges 0 and 1 and the archive. Revoke `player`, withdraw `patch` and drop a relay from the map.
2. With edge 2 down, let `player` back in, publish `patch` again and add another relay. All exit 0.
3. Restore the backup. Edge 2 starts late, and brings its bans back. (CONTROL=1 leaves it down until after step 4.)
4. `status` says that changes are lost. Follow the manual: move the archive aside, and seed it from the folder.

Expected (C11, C12): the folder's history has every change in order, so the fleet is as it was after step 2.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab


def set_map(*names):
    Path("map.toml").write_text("\n".join([links, *(relays[name] for name in names)]))
    lab.admin("network set map.toml")


def relay(name, n):
    place = f"--link backbone --address 127.0.1.{n}:443 --rate 1Gbit --size 1GB --out {name}"
    return lab.admin(f"init-relay {name} {place}", quiet=True).out


lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
links, relays = lab.admin("network show", quiet=True).out, {"old": relay("old", 1), "new": relay("new", 2)}
lab.publish("game")
lab.publish("patch")
set_map("old")
machines = "host-0", "host-1", "fleet.archive"
lab.back_up(*machines)
lab.admin("revoke player")
lab.admin("withdraw patch")
set_map()
time.sleep(1)

lab.stop(2)
lab.admin("unrevoke player")
lab.publish("patch")
set_map("new")

lab.stop()
lab.restore(*machines)
lab.start(0, 1)
need(lab.can_serve(30), "the restored fleet does not serve")
if not CONTROL:
    lab.start(2)
    need(until(lambda: lab.titles()["patch"]["withdrawn"], 30), "edge 2 brought nothing back")
    time.sleep(2)
need(lab.run("status --fleet fleet", quiet=True).code == 1, "status misses the loss")

os.rename("fleet.archive", "aside")
lab.admin("seed-archive --give-up-later-changes --from folder")
if CONTROL:
    lab.start(2)
need(lab.can_serve(30), "the seeded fleet does not serve")
time.sleep(10)
found = ["the console is revoked again"] * (not lab.gets("game"))
found += ["the title is withdrawn again"] * lab.titles()["patch"]["withdrawn"]
found += ["the new relay has gone"] * ('"new"' not in lab.admin("network show").out)
status = lab.run("status --fleet fleet")
verdict(found, f"status exits {status.code}, and {found or 'every change stands'}")
