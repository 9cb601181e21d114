"""A studio backs `private` up and withdraws a released build, with 0.7. It loses the machine, and restores that backup
on one that has the new program. The daily `refresh` runs.

Expected: it refuses, since the branch files show a later step. CONTROL=1 has the new program make the export.
"""

import os

from harness import CONTROL, MB, noise, sh, verdict
from harness.cases.specs import Studio, is_same
from harness.folders import write

studio = Studio()
old = os.environ["TIDECAST_0_7"]
first = studio.program if CONTROL else old
write("game-1", {"levels": noise(1, MB)})
sh(f"{first} publish game-1 --name game-1 --export export; {first} branch set live game-1 --export export")
studio.key = sh(f"{first} refresh --export export").strip()
studio.nginx()
sh(f"cp -a export/private backup; {first} withdraw game-1 --export export")
sh("rm -r export/private; cp -a backup export/private")
refreshed = studio.attempt("refresh").code
code, words = studio.get("live", "game", "--timeout 6s")
verdict(is_same("game-1", "game"), f"refresh exited {refreshed}, and get {code}: {words}")
