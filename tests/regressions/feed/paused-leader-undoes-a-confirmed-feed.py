"""Of five edges, one hangs. The leader is paused during a change of the feed. The rest confirm a new whole feed.

Expected: that feed stands when the old leader goes on. CONTROL=1 pauses it with no change under way.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, need, verdict
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(5)
lab.bring_up(*range(5))
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
leader = lab.status()["edges"][0]["report"]["fleet"]["leader"]
hung = (leader + 1) % 5
lab.edges[hung].send_signal(signal.SIGSTOP)
Path("change").write_text("10.2.0.1, old\n")
job = None if CONTROL else lab.spawn("network feed --fleet fleet --changes change")
time.sleep(0.8)
lab.edges[leader].send_signal(signal.SIGSTOP)
lab.edges[hung].send_signal(signal.SIGCONT)
if job:
    need(job.poll() is None, "the change was over too soon")
feed(lab, "10.1.0.1, new\n10.1.0.2, new\n")
need(link_of(lab, "10.1.0.1") == "new", "the new feed is not in effect")
lab.edges[leader].send_signal(signal.SIGCONT)
time.sleep(8)
links = [link_of(lab, it) for it in ("10.1.0.1", "10.1.0.2", "10.2.0.1")]
verdict(links[:2] != ["new", "new"], f"the homes are on {links}")
