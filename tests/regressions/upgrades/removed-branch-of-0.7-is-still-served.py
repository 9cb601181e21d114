"""A studio upgrades from 0.7, and its first command removes a branch. It then refreshes.

Expected: a launcher of 0.7 no longer gets that branch. CONTROL=1 has the new program make the export.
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
studio.do("branch remove live")
studio.do("refresh")
studio.program = old
code, words = studio.get("live", "game", "--timeout 6s")
verdict(is_same("game-1", "game"), f"get exited {code}: {words}")
