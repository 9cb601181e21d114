"""An export belongs to a studio's CI user. One release is made under sudo. CI then withdraws that build, and refreshes.

Players should be refused the withdrawn build, and `refresh` should go on working. CONTROL=1 has CI make the release.
"""

import shutil
import subprocess

from harness import CONTROL, noise, say, sh, verdict
from harness.cases.specs import Studio, is_same
from harness.folders import write

CI = "setpriv --reuid 1000 --regid 1000 --clear-groups"


def run(user, line):
    done = subprocess.run(f"{user} ./tidecast {line} --export export", shell=True, capture_output=True, text=True)
    say(line, "->", done.returncode, done.stderr.strip()[-250:])
    return done


studio = Studio()
shutil.copy(studio.program, "tidecast")
for build in ["game-1", "game-2"]:
    write(build, {"data.pak": noise(build, 300_000)})
sh("mkdir export; chown -R 1000:1000 export game-1 game-2")
run(CI, "publish game-1 --name game-1")
run(CI, "publish game-2 --name game-2 --hold")
studio.key = run(CI, "refresh").stdout.strip()
run(CI if CONTROL else "", "branch set live game-2")

codes = [run(CI, line).returncode for line in ["withdraw game-2", "refresh"]]
studio.nginx()
is_served = studio.get("game-2", "game", "--timeout 5s")[0] == 0 and is_same("game-2", "game")
verdict(is_served or any(codes), f"withdraw and refresh exit {codes}, and a player gets the build: {is_served}")
