"""A bad sector in the journal leaves a game that can be neither played nor updated, repaired or replaced.

1. Install 1.0. Update to 1.1, and kill `get` while the journal exists.
2. A sector of the journal becomes unreadable, until it is written again.
3. Run the update again, and then with --full-check, and with --replace.

Expected: a call finishes the update (G9), as it does when the journal has wrong bytes. The manual forbids the only way
out, which is to delete the journal. With CONTROL=1 that sector has wrong bytes instead.
"""

from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.installs import get, must_get, publish, start
from harness.disks import spoil, worn_disk
from harness.folders import differences

old, new = ({"game.bin": noise(it, MB), "data/main.pak": noise((it, 2), 3 * MB), "readme": b"the same"} for it in "12")
lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", new)
with worn_disk():
    must_get("kestrel-1.0", "disk/game", "--unicast-only")
    journal = Path("disk/game/.tidecast/journal")
    for count in range(1, 30):
        killer = ["strace", "-fo", "trace", "-e", f"inject=renameat2:signal=KILL:when={count}"]
        need(get("kestrel-1.1", "disk/game", "--unicast-only", before=killer)[0], "it was never killed in time")
        if journal.exists() and differences("disk/game", old):
            break
    if CONTROL:
        journal.write_bytes(bytes(journal.stat().st_size))
    else:
        spoil(journal, 0)
    for options in [], ["--full-check"], ["--replace"]:
        code, text = get("kestrel-1.1", "disk/game", "--unicast-only", *options)
        if code == 0 and not differences("disk/game", new):
            fine("the update was finished")
    bug(f"the game lacks {differences('disk/game', old)}, and every call ends with: {text.strip().splitlines()[-1]}")
