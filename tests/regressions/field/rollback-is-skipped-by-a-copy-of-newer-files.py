"""A studio copies `public` to its mirror after every command, with a tool that sends a file if it is newer than the
mirror's copy or has another size. `aws s3 sync` does so, and this uses `cp -ru`. A job runs the daily `refresh` and
its copy, and then at once a rollback and its copy. All the clocks are right.

Expected: players then get the earlier build. CONTROL=1 waits 2 s before the rollback.
"""

import time
from pathlib import Path

from harness import CONTROL, MB, need, sh, verdict
from harness.cases.field import Studio, nginx, said


def copy():
    sh("mkdir -p site; cp -ru export/public/. site")


studio = Studio()
for name in "game-1", "game-2":
    studio.release(name, MB)
copy()
nginx("server { listen 127.0.0.1:8443 ssl; root site; }")
time.sleep(8)
studio.do("refresh")
# The copy takes a second or so, and ends early in one.
time.sleep(2.05 - time.time() % 1)
copy()
time.sleep(2 if CONTROL else 0)
studio.do("branch back live")
time.sleep(2)
copy()
need(studio.get("copy") == 0, f"the install failed: {said('copy')}")
got = Path("copy/version").read_text()
verdict(got != "game-1", f"after the rollback and its copy, a player got {got}")
