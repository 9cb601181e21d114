#!/usr/bin/env python3
"""Three edges. One is down, and the clock of another is two hours ahead. The two that run restart, and go on without the third.
A token that has an hour to run must be accepted: one wrong clock refuses no good token, even with another edge down (B19).
Usage, as root: fast-clock-refuses-good-tokens.py TIDECAST      (CONTROL=1: the same clock, but no restart)
REPLACE=1: nothing restarts. `replace-edge` has taken the dead edge out, and the new machine is not installed yet."""

import os
import time
from pathlib import Path

from clock_lib import Clocks
from core_lib import CONTROL, NET, run, say, sh, until


def case(fleet):
    clocks = Clocks(fleet)
    fleet.found(3)
    fleet.title("patch", 1e6)
    fleet.kill(2)
    clocks.step(1, 7200)
    time.sleep(12)  # It writes its log by that clock, so that it still vouches for its disk.
    if os.environ.get("REPLACE") and not CONTROL:
        fleet.must(f"replace-edge 2 {NET}4")
    elif not CONTROL:
        fleet.kill(0, 1)
        fleet.start(0, 1)
        time.sleep(2)
        fleet.must("continue-without 2")
    assert until(lambda: all(fleet.health(edge).startswith(("serving", "degraded")) for edge in (0, 1)), 30)
    time.sleep(5)
    say([fleet.health(edge) for edge in (0, 1)], "and `status` exits", fleet.admin("status").returncode)
    Path("token").write_text(fleet.must("token player --valid-for 1h"))
    done = sh(
        f"{fleet.binary} get patch -o out --profile fleet/console.toml --token-file token --timeout 40s", check=False
    )
    return done.returncode == 0, f"`get` exits {done.returncode}: {done.stderr.strip()[-200:]}"


run(case)
