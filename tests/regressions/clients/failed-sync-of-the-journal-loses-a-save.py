"""An update deletes a save, and says that it is kept, if the sync of its binding journal fails and the undoing is cut short.

1. A save and a mod began as files of the build, and an update replaces both.
2. The disk fails the sync that follows the binding journal's rename. The update starts to undo its moves, and the disk
   fails again after the first two. A kill or a power cut would do as well.
3. The disk is well again, and the update is run once more.

Expected: it "loses no readable byte that is not a build's" (G8).
With CONTROL=1 the sync that fails is the one just before that rename.
"""

import re
from pathlib import Path

from harness import CONTROL, MB, need, noise, say, sh, verdict
from harness.cases.clients import get, must_get, publish, start

pack = noise("pack", 70 * MB)
lab = start()
for version in 1, 2:
    tree = {"world.sav": b"new world %d" % version, "main.pak": pack + noise(version, MB), "game": noise(version, 9000)}
    publish(lab, f"kestrel-{version}.0", tree)
must_get("kestrel-1.0", "first")
own = {"save": b"a hundred hours of play", "mod": noise("mod", 5000)}
Path("first/world.sav").write_bytes(own["save"])
with open("first/main.pak", "r+b") as file:
    file.write(own["mod"])
sh("cp -a first rehearsal; cp -a first game")

# A rehearsal shows how many calls come before that moment.
strace = ["strace", "-f", "--seccomp-bpf", "-o", "trace", "-e", "trace=fsync,renameat,renameat2"]
must_get("kestrel-2.0", "rehearsal", before=strace)
calls = Path("trace").read_text().splitlines()
binding = [n for n, it in enumerate(calls) if '"journal.new"' in it][1]
earlier = [it for it in calls[:binding] if it.split()[0] == calls[binding].split()[0]]
syncs, renames = (sum(bool(re.match(rf"\d+ +{call}\(", it)) for it in earlier) for call in ("fsync", "renameat2"))
faults = f"fsync:error=EIO:when={syncs + (not CONTROL)}", f"renameat2:error=EIO:when={renames + 3}+"
code, _ = get("kestrel-2.0", "game", before=[*strace, *(f"--inject={it}" for it in faults)])
need(code and Path("game/.tidecast/journal").exists(), "the update was not cut short")

words = must_get("kestrel-2.0", "game")
say(sh("find game -type f").split())
files = [it.read_bytes() for it in Path("game").rglob("*") if it.is_file()]
lost = [name for name, data in own.items() if not any(data in it for it in files)]
verdict(lost, f"lost: {lost}. The update said: {words}")
