"""Two machines mount one export. One runs `refresh`, whose first rename is slow, and the other withdraws a build.

Each mount is FUSE here. Like NFS, it passes on the lock of a file, and keeps that of a folder to its own machine.
If `withdraw` exits 0, the build should stay withdrawn. CONTROL=1 runs both commands on one mount.
"""

import time

from harness import CONTROL, background, ended, need, noise, sh, verdict
from harness.cases.specs import Studio, is_same
from harness.folders import write

studio = Studio()
write("game-1", {"data.pak": noise(1, 300_000)})
studio.release("game-1")
options = "--multithreaded --enable-lock-forwarding -o attr_timeout=0,entry_timeout=0,negative_timeout=0"
sh(f"touch export/probe; mkdir one two; bindfs {options} export one; bindfs {options} export two")
need(not sh("flock one/probe flock -n two/probe echo free", check=False), "the mounts don't share a file's lock")
sh("rm export/probe")

renames = "rename,renameat,renameat2"
slow = f"strace -f -o trace -e trace={renames} -e inject={renames}:delay_enter=4s:when=1".split()
refresh = background([*slow, studio.program, "refresh", "--export", "one"], "refresh.log")
time.sleep(2)
withdrawal = studio.run(f"withdraw game-1 --export {'one' if CONTROL else 'two'}")
refreshed = ended(refresh, 30)
sh("umount one two")

studio.attempt("refresh")
studio.nginx()
is_served = studio.get("game-1", "game", "--timeout 5s")[0] == 0 and is_same("game-1", "game")
seen = f"withdraw gave {withdrawal.code} and refresh {refreshed}, and a player gets the build: {is_served}"
verdict(withdrawal.code == 0 and is_served, seen)
