"""A preload downloads the whole game in place of its tiny patch, if an update of the folder was cut short.

1. Install 1.0. Update to 1.1, which shifts a pack of 60 MiB, and kill `get` while that pack is on its way.
2. Preload 2.0, which differs from 1.1 in one small file.

Expected: a launcher downloads only what has changed (G5, G6). With CONTROL=1 the update is finished first.
"""

from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.installs import fetched, get, must_get, publish, start

pack = noise("pack", 60 * MB)
lab = start()
publish(lab, "kestrel-1.0", {"main.pak": pack, "version": b"1.0"})
publish(lab, "kestrel-1.1", {"main.pak": b"new" + pack, "version": b"1.1"})
publish(lab, "kestrel-2.0", {"main.pak": b"new" + pack, "version": b"2.0"}, "--preload")
must_get("kestrel-1.0", "game", "--unicast-only")
for count in range(1, 30):
    killer = ["strace", "-fo", "trace", "-e", f"inject=renameat2:signal=KILL:when={count}"]
    need(get("kestrel-1.1", "game", "--unicast-only", before=killer)[0], "it was never killed in time")
    if not Path("game/main.pak").exists():
        break
if CONTROL:
    must_get("kestrel-1.1", "game", "--unicast-only")
came = fetched(must_get("kestrel-2.0", "game", "--unicast-only", "--preload"))
if came > 5 * MB:
    bug(f"the preload took {came} bytes")
fine(f"the preload took {came} bytes")
