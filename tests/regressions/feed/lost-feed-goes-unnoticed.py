"""Every edge's disk is restored from a backup that lacks a change of the feed, and a stream then goes on.

Expected: `status` says that the feed has lost changes, until the whole feed is sent again. CONTROL=1 restores nothing.
"""

from harness import CONTROL, need, until, verdict
from harness.feeds import feed, set_map
from harness.lab import Lab

HOSTS = [f"host-{n}" for n in range(3)]

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "old", "new")
feed(lab, "10.1.0.1, old\n")
lab.back_up(*HOSTS)
feed(lab, "10.1.0.1, new\n", "--changes")
lab.stop()
if not CONTROL:
    lab.restore(*HOSTS)
lab.start(0, 1, 2)
need(lab.is_ready(), "the fleet is not ready")


def warns():
    return any("feed has lost" in warning for warning in lab.status()["warnings"])


warned = [bool(until(warns, 5))]
for home in range(2, 5):
    feed(lab, f"10.1.0.{home}, new\n", "--changes")
warned.append(warns())
feed(lab, "10.1.0.1, new\n")
warned.append(warns())
verdict(
    warned != [not CONTROL, not CONTROL, False],
    f"`status` warned after the start, after more changes and after a whole feed: {warned}",
)
