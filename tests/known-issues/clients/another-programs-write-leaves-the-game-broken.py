"""Nothing reserves an update's room, so another program that takes it leaves the game with neither build.

1. A preloaded update of a pack of 100 MiB has all of its bytes, and hundreds of MB to spare. The disk writes slowly.
2. Once the journal is there, another program, such as a second download, takes the free room.

Expected: a full disk leaves the old build unchanged (G10), or the update ends in the room that it had counted on (G11).
With CONTROL=1 the other program takes the room before the update starts.
"""

from pathlib import Path

from harness import CONTROL, MB, need, noise, sh, until, verdict
from harness.cases.clients import end, ext4, get, leave, must_get, publish, start, start_get
from harness.folders import differences

old = {"main.pak": noise("pack", 100 * MB), "game": b"1"}
new = {"main.pak": b"shifted" + old["main.pak"], "season-2.pak": b"level " * (10 * MB), "game": b"2"}
lab = start()
ext4("600M")
publish(lab, "kestrel-1.0", old)
must_get("kestrel-1.0", "disk/game")
publish(lab, "kestrel-2.0", new, "--preload")
must_get("kestrel-2.0", "disk/game", "--preload")
lab.admin("branch set kestrel kestrel-2.0")
if CONTROL:
    leave(0)
slow = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=pwrite64",
    "-e",
    "inject=pwrite64:delay_exit=30000",
]
update = start_get("kestrel", "disk/game", before=slow)
if not CONTROL:
    need(
        until(lambda: Path("disk/game/.tidecast/journal").exists() and not Path("disk/game/game").exists(), 60, 0.01),
        "no journal",
    )
    sh("sleep 0.5; cat /dev/zero > disk/other", check=False)
end(update)
_, words = get("kestrel", "disk/game")
get("kestrel-1.0", "disk/game") if not CONTROL else None
verdict(
    differences("disk/game", old) and differences("disk/game", new),
    f"the folder has {sh('ls disk/game').split()}: {words}",
)
