"""A link is added while `feed --changes` runs. The first line that names it comes during a restart of the fleet.

Expected: the stream outlasts the outage, and the line acts. CONTROL=1 sends the line after the restart.
"""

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
lines.stdin.write("10.0.0.1, pon-1\n")
need(until(lambda: link_of(lab, "10.0.0.1") == "pon-1", 20), "the stream does not work")
set_map(lab, "pon-1", "pon-2")
time.sleep(3)
lab.stop()
if not CONTROL:
    lines.stdin.write("10.0.0.1, pon-2\n10.0.0.3, pon-1\n")
until(lambda: Path("stream.log").read_text(), 35 if not CONTROL else 5)
lab.start(0, 1, 2)
need(lab.is_ready(), "no restart")
if CONTROL:
    lines.stdin.write("10.0.0.1, pon-2\n10.0.0.3, pon-1\n")
need(until(lambda: link_of(lab, "10.0.0.3") == "pon-1", 60), "the stream did not go on")
say(Path("stream.log").read_text())
link = link_of(lab, "10.0.0.1")
verdict(link != "pon-2", f"10.0.0.1 is on {link}")
