"""Two of three edges lose their disks in a power cut. The third, which has the feed, boots last. One change comes first.

Expected: the feed is whole, since not every disk was lost. CONTROL=1 sends the change after the third is back.
"""

import shutil
import time

from harness import CONTROL, need, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1", "pon-2")
feed(lab, "".join(f"10.1.{n // 250}.{n % 250}, pon-1\n" for n in range(10_000)))
lab.stop()
for n in 0, 1:
    shutil.rmtree(f"host-{n}")
lab.install(0, 1)
lab.start(0, 1)
need(lab.can_serve(60), "two edges do not serve")
if not CONTROL:
    feed(lab, "10.2.0.1, pon-2\n", "--changes")
lab.start(2)
need(lab.is_ready(), "not ready")
time.sleep(5)
said = feed(lab, "10.2.0.1, pon-2\n", "--changes").out.strip()
lab.run("status --fleet fleet")
link = link_of(lab, "10.1.0.1")
verdict(link != "pon-1", f"10.1.0.1 is on {link}. {said}")
