"""Two streams of changes feed one fleet. One is sending a batch over a slow line when the edges restart.

The streams name different homes.

Expected (Q3): a stream outlasts any outage, and its good lines act. CONTROL=1 leaves the restart out.
"""

import time
from pathlib import Path

from harness import CONTROL, need, say, until, verdict
from harness.cases.history import full_speed, slow_down
from harness.feeds import link_of, set_map, stream
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "pon-1")
other = stream(lab)
Path("batch").write_text("".join(f"2001:db8::{n >> 16:x}:{n & 65535:x}, pon-1\n" for n in range(100_000)))
slow_down(1, *[("127.0.0.1", lab.host(n)) for n in range(3)])
job = lab.spawn("network feed --fleet fleet --changes batch")
time.sleep(3)
other.stdin.write("10.1.0.1, pon-1\n")
need(until(lambda: link_of(lab, "10.1.0.1") == "pon-1", 20), "the other stream does not work")
need(job.poll() is None, "the batch was over too soon")
if not CONTROL:
    lab.stop()
    lab.start(0, 1, 2)
full_speed()
done = lab.finish(job)
say(Path("stream.log").read_text())
links = [link_of(lab, f"2001:db8::{it}") for it in ("5", "ffff", "1:8000")]
verdict(links != ["pon-1"] * 3, f"the command exited {done.code}, and its homes are on {links}")
