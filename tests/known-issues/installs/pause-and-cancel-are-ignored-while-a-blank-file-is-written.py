"""An install ignores a pause and a cancel, and tells its launcher nothing, until all of a blank file is written.

1. Publish a game with a blank file of 1,000 MiB, as games have for a cache or a world that is still to be made.
2. Install it with the C library, on a disk that takes 25 ms for each write of 1 MiB. Pause once 30 MiB are written.
3. Cancel 8 s later.

Expected: the pause stops the work on the disk (D18), the cancel ends the call soon, and until the pause the launcher hears
something at least every 10 s (D4). With CONTROL=1 each MiB of the file starts with its own number.
"""

import time

from harness import CONTROL, MB, bug, fine, need, noise, say, until
from harness.cases.installs import Launcher, publish, room_of, slow, start
from harness.folders import write

lab = start()
write("source", {"game.bin": noise("program", 100_000)})
with open("source/cache.bin", "wb") as cache:
    cache.truncate(1000 * MB)
    for piece in range(1000 if CONTROL else 0):
        cache.seek(piece * MB)
        cache.write(b"%d" % piece)
publish(lab, "kestrel-1.0", None)

run = Launcher("kestrel-1.0", "game", before=slow("pwrite64", 25))
need(until(lambda: room_of("game") > 30 * MB, 30, 0.05), "nothing was written")
run.press("p")
time.sleep(2)
at_pause = room_of("game")
time.sleep(6)
grown = (room_of("game") - at_pause) // MB
run.press("c")
cancelled = time.time()
run.process.wait(80)
took = time.time() - cancelled
say(f"the figure went through {sorted({round(float(it[1][1]), 2) for it in run.lines('progress')})}")
say(f"the longest time with no event was {run.longest_silence():.1f} s")
seen = f"from 2 to 8 s after the pause {grown} MiB were written, and the cancel took {took:.1f} s"
if grown > 32 or took > 5:
    bug(seen)
fine(seen)
