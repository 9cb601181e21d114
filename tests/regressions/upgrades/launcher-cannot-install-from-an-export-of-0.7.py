"""A studio still has 0.7, and a player has the new program.

Expected: the player installs from the studio's mirror. CONTROL=1 has the new program make the export.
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
code, words = studio.get("live", "game", "--timeout 6s")
verdict(not is_same("game-1", "game"), f"get exited {code}: {words}")
