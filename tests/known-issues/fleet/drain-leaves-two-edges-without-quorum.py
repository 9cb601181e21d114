#!/usr/bin/env python3
"""Of five edges, one is dead, and the path between two followers is broken. The four that run all serve.
edges.md says that the edges which stay "must reach each other", so `drain` of a fourth must be refused, or the fleet must
still be able to serve afterwards.
Usage, as root: drain-leaves-two-edges-without-quorum.py TIDECAST      (CONTROL=1: no path is broken)"""

import time

from core_lib import CONTROL, run, say


def case(fleet):
    fleet.found(5)
    fleet.title("patch", 1e6)
    leader = fleet.leader()
    drained, one, other, dead = (edge for edge in range(5) if edge != leader)
    fleet.kill(dead)
    if not CONTROL:
        fleet.cut([one], [other])
    time.sleep(8)
    say([fleet.health(edge) for edge in range(5)])
    fleet.must("status")
    drain = fleet.admin(f"drain {drained}")
    say(f"`drain {drained}`:", (drain.stdout + drain.stderr).strip())
    time.sleep(30)
    status = fleet.admin("status")
    say([fleet.health(edge) for edge in range(5)], status.stdout, status.stderr)
    return (
        drain.returncode != 0 or status.returncode == 0,
        f"drain exited {drain.returncode}, and 30 s later status exits {status.returncode}",
    )


run(case)
