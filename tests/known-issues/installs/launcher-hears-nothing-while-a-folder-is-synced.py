"""A launcher gets no event for as long as one sync of a folder's install takes.

An install of over 64 files syncs the whole file system, and so waits for every other program's writes too.

1. Install a game of 200 files with the C library, on an ext4 where a thread's first such sync takes 12 s.

Expected: an event at least every 10 s, and indeed every 2 s while the disk holds it up (D4, D29).
With CONTROL=1 that sync takes 1 s.
"""

from harness import CONTROL, bug, fine, need, noise
from harness.cases.installs import Launcher, ext4, publish, slow, start

lab = start()
publish(lab, "kestrel-1.0", {f"data/{n}.pak": noise(n, 50_000) for n in range(200)})
ext4("100M")
before = slow("syncfs", 1000 if CONTROL else 12_000)
before[-1] += ":when=1"
run = Launcher("kestrel-1.0", "disk/game", "unicast", before=before)
need(run.process.wait(85) == 0, "the install failed")
times = run.lines("start", "end")
seen = (
    f"it took {times[1][0] - times[0][0]:.0f} s, and the longest time with no event was {run.longest_silence():.1f} s"
)
if run.longest_silence() > 10:
    bug(seen)
fine(seen)
