"""A player's changed pack is for them and the group of modders alone. An update keeps its changed pieces.

A user of the player's own group, who could not read the pack, should not be able to read the pieces either.
CONTROL=1 gives the pack the mode 600.
"""

import shutil

from harness import CONTROL, MB, need, noise, say, sh, verdict
from harness.cases.specs import URL, Studio
from harness.folders import write

PLAYER = "setpriv --reuid 1000 --regid 100 --groups 2000"
OTHER = "setpriv --reuid 1001 --regid 100 --clear-groups"
MOD = "a mod that is not out yet"

studio, pack = Studio(), noise("pack", 70 * MB)
write("game-1", {"data.pak": pack})
write("game-2", {"data.pak": noise(2, MB) + pack[MB:]})
studio.release("game-1")
studio.release("game-2")
studio.nginx()
shutil.copy(studio.program, "tidecast")
sh("mkdir -m 1777 games")
get = f"{PLAYER} ./tidecast get -o games/kestrel --mirror {URL} --mirror-key {studio.key}"
sh(f"{get} game-1")
with open("games/kestrel/data.pak", "r+b") as file:
    file.write(MOD.encode())
sh(f"chgrp 2000 games/kestrel/data.pak; chmod {600 if CONTROL else 640} games/kestrel/data.pak")
search = f"{OTHER} grep -rlF '{MOD}' games/kestrel"
need(not sh(search, check=False), "the other user could read the pack")
say(sh(f"{get} game-2 2>&1"))
found = sh(search, check=False).split()
verdict(found, f"the other user can read the mod in {found}")
