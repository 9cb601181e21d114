#!/usr/bin/env python3
"""In a fleet of three, one follower's syncs take 3 s, which is under the 4 s at which `log_failing` says that its
vote does not count. The leader is killed. An election takes about three syncs, so the other two must serve again within 15 s,
and well before their keys run out. How long it takes is a matter of chance.
Usage, as root: slow-disk-election-outlasts-keys.py TIDECAST      (CONTROL=1: no disk is slow. DRAIN=1: the leader is drained instead.
SYNC=MILLISECONDS: another delay.)  It builds core_disk.c, which needs cc and libfuse3's headers."""

import os
import time

from core_lib import CONTROL, run, say


def case(fleet):
    fleet.found(3, prepare=fleet.faulty_disk)
    fleet.title("patch", 1e5)
    leader = fleet.leader()
    slow, sound = (edge for edge in range(3) if edge != leader)
    if not CONTROL:
        fleet.fault(slow, "sync", os.environ.get("SYNC", "3000"))
    time.sleep(12)
    if not os.environ.get("DRAIN"):
        fleet.kill(leader)
    elif (drain := fleet.admin(f"drain {leader}")).returncode:
        return True, f"drain was refused: {drain.stderr.strip()}"
    start = served = time.time()
    longest = 0
    while time.time() - start < 60:
        console = fleet.get("patch", options="--unicast-only --timeout 2s")
        if console.wait() == 0:
            served = time.time()
            time.sleep(0.5)
        longest = max(longest, time.time() - served)
    say([fleet.health(edge) for edge in (slow, sound)], "the last console:", console.said().splitlines()[-1])
    return longest <= 15, f"no download succeeded for {longest:.0f} s of the 60 s after the leader left"


run(case)
