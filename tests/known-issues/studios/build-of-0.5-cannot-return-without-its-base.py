#!/usr/bin/env python3
"""A build that 0.5 has withdrawn can't be published again while the build that it was patched from is gone too.

Version 0.5 publishes two builds and withdraws both. The fleet is upgraded, and the second is published again.
With CONTROL=1 the first is published again before it.

Expected (studios.md): publishing the same folder again brings back a withdrawn build.
"""

import os
from pathlib import Path

from studio_lib import CONTROL, Fleet, last_line, main, make_build, need, wait_for


def case(program):
    fleet, versions = Fleet(os.environ["TIDECAST_0_5"]), ["1.0", "1.1"]
    for version in versions:
        fleet.publish(make_build(version, version), f"kestrel-{version}")
    for version in versions:
        fleet.ci_ok("withdraw", f"kestrel-{version}")
    # The upgrade would keep any index that it still found.
    wait_for(lambda: not any(it.is_file() for it in Path("fleet").rglob("data")), 120, "the edge to free the builds")
    fleet.up.terminate()
    fleet.up.wait()
    fleet.program = program
    fleet.start()
    if CONTROL:
        fleet.publish("1.0", "kestrel-1.0")
    done = fleet.ci("publish", "1.1", "--name", "kestrel-1.1")
    need(done.returncode == 0 or "never changes its bytes" in done.stderr, last_line(done))
    return done.returncode != 0, last_line(done)


main(case)
