"""A limited edge that runs and restarts with 0.5 can't start once it is upgraded. TIDECAST_0_5 names the old program.

1. An edge of 0.5 has a `ulimit -v` with room for 24,194 revoked consoles.
2. The same 16,000 long identities are revoked 24 times, as by a daily job (CONTROL=1: 4 times).
3. It is restarted with 0.5 and serves. Then it is upgraded.

Expected (B20, and the changelog's "Edges can be upgraded one at a time"): it serves.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, need, say, until, verdict
from harness.lab import LIMITED, Lab, log_end


def case(lab):
    new, lab.program = lab.program, os.environ["TIDECAST_0_5"]
    lab.init(1)
    lab.wrappers[0] = LIMITED
    lab.bring_up(0)
    lab.publish("game")
    lab.repeat_list(4 if CONTROL else 24)
    lab.reinstall_in_turn(0)
    need(until(lambda: lab.gets("game"), 60), "0.5 does not serve")
    say(f"0.5 serves with a history of {Path('host-0/data/history').stat().st_size} bytes")
    lab.stop(how=signal.SIGTERM)
    lab.program = new
    lab.start(0)
    return not (lab.is_ready(seconds=15) and lab.gets("game")), log_end(0)


verdict(*case(Lab()))
