"""A player installs a game to an exFAT card that is mounted with `fmask=133`, so that no file on it can be run. The
build has a program.

Expected: the install is refused as for an unfit disk, or names that file, or the program runs. CONTROL=1 mounts the
card with `fmask=022`.
"""

import os
from pathlib import Path

from harness import CONTROL, sh, verdict
from harness.cases.field import Studio, nginx, said

studio = Studio()
Path("game-1").mkdir()
Path("game-1/start-game").write_text("#!/bin/sh\necho playing\n")
os.chmod("game-1/start-game", 0o755)
studio.release("game-1", 100_000)
nginx("server { listen 127.0.0.1:8443 ssl; }")
sh("truncate -s 64M image; mkfs.exfat image; mkdir card")
device = sh("losetup --find --show image").strip()
try:
    sh("mount.exfat-fuse", "-o", f"fmask={'022' if CONTROL else '133'},dmask=022", device, "card")
finally:
    sh("losetup", "--detach", device)
try:
    os.symlink("card/copy", "copy")
    Path("card/copy").mkdir()
    code = studio.get("copy")
    runs = sh("card/copy/start-game", check=False) == "playing\n"
finally:
    sh("umount card", check=False)
is_silent = code == 0 and "start-game" not in said("copy", 99)
verdict(is_silent and not runs, f"the program runs: {runs}. get exited {code}: {said('copy')}")
