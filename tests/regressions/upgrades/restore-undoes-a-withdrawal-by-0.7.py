"""As restored-export-releases-a-withdrawn-build.py, but the withdrawal comes from a second machine that still has 0.7.

Expected: `refresh` refuses the backup, or releases nothing. CONTROL=1 restores a backup from after the withdrawal.
"""

import os
import time

from harness import CONTROL, MB, noise, say, sh, verdict
from harness.cases.mirror import Studio, is_same
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, MB)})
write("game-2", {"levels": noise(2, MB)})
studio.release("game-1")
studio.do("publish game-2 --name game-2 --hold")
studio.do("branch set live game-2 --release-in 8s")
due = time.time() + 9
sh("cp -a export/private before")
sh(os.environ["TIDECAST_0_7"], "withdraw", "game-2", "--export", "export")
sh("cp -a export/private after")
time.sleep(max(0, due - time.time()))
sh(f"rm -r export/private; cp -a {'after' if CONTROL else 'before'} export/private")
studio.attempt("refresh")
studio.nginx()
say(studio.get("live", "game", "--timeout 5s")[1])
verdict(is_same("game-2", "game"), f"a player got the withdrawn, unreleased build: {is_same('game-2', 'game')}")
