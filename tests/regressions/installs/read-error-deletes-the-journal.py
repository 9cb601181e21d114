"""A journal that can't be read once must stay, or a ruined game would look ready to run.

1. Install 1.0. Get 1.1, which rewrites a pack, and kill `get` once it has freed 8 MiB of the old pack.
2. Run `get` again, while one read of the journal fails with EIO. Kill it as soon as the journal has gone.

Expected: the folder is a whole build, or it has a journal. Once the faults have passed, `get` finishes the update.
With CONTROL=1 no read fails.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.disks import leave, mount_ext4
from harness.folders import differences, end, get, install, publish, start_get, up


def failing(paths, calls, fault):
    watched = [word for path in paths for word in ("-P", os.path.abspath(path))]
    return ["strace", "-f", "-o", "trace", *watched, "-e", f"trace={calls}", "-e", f"inject={calls}:{fault}"]


def body():
    old = {"game.bin": noise("program", MB), "data/main.pak": noise("pack", 48 * MB)}
    new = {**old, "data/main.pak": b"a new asset" * 1000 + old["data/main.pak"]}
    mount_ext4()
    publish("kestrel-1.0", old)
    install("kestrel-1.0", "disk/game", old)
    publish("kestrel-1.1", new)
    # With room for both builds, nothing would be freed.
    leave(30 * MB, "disk")
    journal, taken = Path("disk/game/.tidecast/journal"), Path("disk/game/.tidecast/taken")
    # This shows the name that the pack has while it is freed.
    get("kestrel-1.1", "disk/game", before=failing([taken], "fsync", "signal=KILL:when=2"))
    packs = [it for it in taken.iterdir() if it.stat().st_size == 48 * MB]
    need(packs, "the old pack was not taken")
    get("kestrel-1.1", "disk/game", before=failing(packs, "fallocate", "signal=KILL:when=10"))
    need(journal.exists() and packs[0].stat().st_blocks * 512 <= 40 * MB, "the kill came at the wrong time")

    fault = [] if CONTROL else failing([journal], "read,pread64", "error=EIO:when=1")
    process = start_get("kestrel-1.1", "disk/game", before=["setsid", *fault])
    while process.poll() is None and journal.exists():
        pass
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    print(end(process))
    if not journal.exists() and differences("disk/game", old) and differences("disk/game", new):
        bug("the folder has no journal, though it is neither build")
    need(CONTROL or "INJECTED" in Path("trace").read_text(), "no read failed")
    install("kestrel-1.1", "disk/game", new)
    fine("the folder was a whole build or had a journal, and the update then finished")


up.start()
body()
