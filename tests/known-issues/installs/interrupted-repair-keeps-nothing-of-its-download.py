"""A repair, or an update with no patch, keeps nothing of its last 32 MiB when it is interrupted.

1. Install a game of 100 MiB, and delete 30 MiB of its files.
2. Repair it on a line of 16 Mbit/s, where that takes about 18 s. Press Ctrl-C after 10 s, and do so three times.

Expected: a cancel keeps everything (D7, D29), so the repair has ended by the third try.
With CONTROL=1 the same 30 MiB come as a patch, and are interrupted in the same way.
"""

import os
import signal

from harness import CONTROL, MB, bug, ended, fine, noise, say
from harness.cases.installs import must_get, publish, room_of, start, start_get
from harness.folders import differences

game = {f"data/{n}.pak": noise(n, 10 * MB) for n in range(10)}
lacking = list(game)[:3]
lab = start()
publish(lab, "kestrel-1.0", {name: data for name, data in game.items() if name not in lacking})
publish(lab, "kestrel-1.1", game)
must_get("kestrel-1.0" if CONTROL else "kestrel-1.1", "game", "--unicast-only")
for name in [] if CONTROL else lacking:
    os.remove(f"game/{name}")
for _ in range(3):
    run = start_get("kestrel-1.1", "game", "--unicast-only", "--max-rate", "16Mbit")
    if ended(run, 10) == 0 and not differences("game", game):
        fine("it was finished")
    run.send_signal(signal.SIGINT)
    run.wait(30)
    say(f"{room_of('game/.tidecast')} bytes are kept")
bug(f"after 30 s at 16 Mbit/s it has kept {room_of('game/.tidecast')} bytes of 30 MiB")
