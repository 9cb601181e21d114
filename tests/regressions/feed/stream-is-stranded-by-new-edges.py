"""While `feed --changes` runs, the fleet moves to three new edges, by commands in the stream's own folder.

Expected: later lines act within seconds, or the stream ends with an error. CONTROL=1 keeps the old edges.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, need, say, until, verdict
from harness.feeds import link_of, set_map, stream
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1")
lines = stream(lab)


def acts(address, seconds):
    began = time.time()
    lines.stdin.write(f"{address}, pon-1\n")
    has = until(lambda: link_of(lab, address) == "pon-1", seconds, pause=1)
    say(address, has, f"after {time.time() - began:.0f} s")
    return has


need(acts("10.0.0.1", 20), "the stream does not work")
for n in 3, 4, 5:
    lab.admin("add-edge", lab.host(n), quiet=True)
    lab.bring_up(n)
leader = lab.status()["edges"][0]["report"]["fleet"]["leader"]
for n in [] if CONTROL else sorted(range(3), key=lambda it: it == leader):
    need(acts(f"10.0.1.{n}", 60), "the stream stopped early")
    lab.admin(f"remove-edge {n}")
    lab.stop(n, how=signal.SIGTERM)
need(link_of(lab, "10.0.0.1") == "pon-1", "the feed was lost")
has = acts("10.0.0.2", 100)
say(Path("stream.log").read_text())
verdict(not has and lines.poll() is None, f"the line has {'' if has else 'not '}acted")
