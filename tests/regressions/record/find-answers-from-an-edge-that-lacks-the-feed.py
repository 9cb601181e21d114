"""`network find` gives the link of the confirmed feed, or fails, while an edge starts with a new disk.

The feed puts a home on `street`. One edge of three is stopped, gets an empty disk and starts, while `network find` is asked again and again.
No answer may name another link. CONTROL=1 keeps the edge's disk.
"""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, bug, fine, need
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

HOME = "10.0.0.1"

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "street", "other")
others = "".join(
    f"10.{1 + n // 65536}.{n // 256 % 256}.{n % 256}, {'street' if n % 2 else 'other'}\n" for n in range(2_000_000)
)
feed(lab, f"{HOME}, street\n{others}")


def ask(end):
    found = Counter()
    while time.time() < end:
        result = lab.run(f"network find {HOME} --fleet fleet", quiet=True)
        found.update(result.out.split()[:1] if result.code == 0 else [])
    return found


for turn in range(6):
    edge = turn % 3
    need(link_of(lab, HOME) == "street", "the feed does not act")
    lab.stop(edge)
    if not CONTROL:
        shutil.rmtree(f"host-{edge}/data")
        lab.install(edge)
    lab.start(edge)
    with ThreadPoolExecutor(2) as pool:
        found = sum(pool.map(ask, [time.time() + 4] * 2), Counter())
    if set(found) - {"street"}:
        bug(f"the feed has the home on `street`, and `network find` exited 0 with {dict(found)}")
    need(lab.is_ready(), "the fleet did not become ready")
fine("every answer was the feed's")
