"""In a fleet of 0.7 (TIDECAST_0_7), two edges lose their disks and are installed again with this program.

The third, which has the feed and still runs 0.7, boots last. No command changes the feed.
It reaches the leader 4 s later than the other edge. Without that delay it is a race, which lost the feed in 2 runs of 7.

Expected: the feed is whole, as it is if all three run 0.7. CONTROL=1 upgrades the third before it boots.
"""

import os
import shutil
import time

from harness import CONTROL, PROGRAM, need, sh, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.program = old = os.environ["TIDECAST_0_7"]
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1")
feed(lab, "".join(f"10.1.{n // 250}.{n % 250}, pon-1\n" for n in range(10_000)))
lab.stop()
for n in 0, 1:
    shutil.rmtree(f"host-{n}")
lab.program = PROGRAM
lab.install(0, 1)
lab.start(0, 1)
need(lab.can_serve(60), "two edges do not serve")
time.sleep(4)
rule = f"ip saddr {lab.host(2)} ip daddr {lab.host(lab.status()['leader'])} drop;"
sh("nft", f"table inet wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")
lab.start(2, program=PROGRAM if CONTROL else old)
time.sleep(4)
sh("nft delete table inet wall")
need(lab.is_ready(), "the fleet is not ready")
time.sleep(5)
status, link = lab.run("status --fleet fleet"), link_of(lab, "10.1.0.1")
sizes = [sum(it.stat().st_size for it in lab.root.glob(f"host-{n}/data/feed*")) for n in range(3)]
verdict(link != "pon-1", f"10.1.0.1 is on {link}, the feed's files have {sizes} bytes, and status exits {status.code}")
