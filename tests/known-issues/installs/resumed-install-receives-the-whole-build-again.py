"""An install that has most of its bytes, and is resumed with channels, receives the whole build again.

1. Install a build of 250 MB with no multicast, as on Wi-Fi, from a mirror or with 0.6. Interrupt it at about 80%.
2. Ask for a plan. Run `get` again where multicast works.

Expected: a cancel keeps everything (D7), so it takes about the fifth that the plan names (M12).
With CONTROL=1 the same bytes are published as one file.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise, say, until
from harness.cases.installs import amount, fetched, must_get, publish, room_of, start, start_get

lab = start("--backbone 2Gbit --slowest-line 50Mbit --fastest-line 200Mbit")
tree = {f"data/{n}.pak": noise(n, 30 * MB) for n in range(8)}
Path("games").mkdir()
if CONTROL:
    Path("kestrel-1.0.bin").write_bytes(b"".join(tree.values()))
    lab.publish("kestrel-1.0", options="")
else:
    publish(lab, "kestrel-1.0", tree)
first = start_get("kestrel-1.0", "games/kestrel", "--unicast-only", "--max-rate", "200Mbit")
need(until(lambda: room_of("games") > 192 * MB, 40, 0.05), "the first try did not get far")
first.send_signal(signal.SIGINT)
need(first.wait(30) != 0, "it ended before the interrupt")
lacking = 240 * MB - room_of("games")
if not CONTROL:
    say("the plan names", amount("download about {}", must_get("kestrel-1.0", "games/kestrel", "--dry-run")))
began = time.time()
came = fetched(must_get("kestrel-1.0", "games/kestrel"))
seen = f"it lacked {lacking // MB} of 240 MiB, and then took {came // MB} MiB in {time.time() - began:.0f} s"
if came > 2 * lacking + 20 * MB:
    bug(seen)
fine(seen)
