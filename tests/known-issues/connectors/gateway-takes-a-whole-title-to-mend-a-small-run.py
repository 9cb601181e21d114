"""A gateway takes all of a title of over 1 GB from the line again, to mend 4% of its stored copy.

1. A file of 1.05 GB has long runs. It is published with `--channels 10`, so it has no parts. Lines of up to 150 Mbit/s give it none either.
2. A gateway stores it and stops. 40 MB in the middle of the copy are then damaged, and a client asks for the title again.

Expected: damage "costs only what it hits", so the home's line carries under 200 MB.
With CONTROL=1 the file has 0.95 GB, and short runs. It needs 6 GB of memory.
"""

import os
import subprocess
from pathlib import Path

from harness import CONTROL, need, sh, verdict, wait_for
from harness.bridge import host
from harness.cases.connectors import bytes_to, curl, start_gateway
from harness.homes import SnoopingProvider

SIZE = 950_000_000 if CONTROL else 1_050_000_000
OPTIONS = "--token-file token --store store"

sh("mount -o remount,size=7g .")
lab = SnoopingProvider(slowest="100Mbit", fastest="600Mbit", threads=1).found(1)
host("home", 200)
sh("bridge link set dev p-home fastleave on mcast_flood off")
sh(f"head -c {SIZE} /dev/urandom > game.bin")
lab.publish("game", options="--unchecked " + os.environ.get("CHANNELS", "--channels 10")).unlink()
Path("token").write_text(lab.token("player"))
gateway = start_gateway(lab, "home", OPTIONS)
need(curl("home", "game", seconds=90)[:3] == (0, 200, SIZE), "the first download failed")
wait_for(lambda: list(Path("store").glob("*/object")), 20, "the copy to be finished")
gateway.terminate()
gateway.wait()
(copy,) = Path("store").glob("*/object")
subprocess.run(f"dd if=/dev/zero of={copy} bs=1M seek=500 count=40 conv=notrunc status=none", shell=True, check=True)
start_gateway(lab, "home", OPTIONS)
before = bytes_to("home")
code, status, size, seconds = curl("home", "game", "--retry", "3", seconds=90)
need((code, status, size) == (0, 200, SIZE), "the second download failed")
taken = bytes_to("home") - before
verdict(taken > 200e6, f"Mending 42 MB took {taken / 1e6:.0f} MB from the line, and {seconds} s.")
