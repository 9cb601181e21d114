#!/usr/bin/env python3
"""A build that 0.5 has withdrawn needs `--from` to come back, if an old base's branch has moved on since.

Version 0.5 publishes five builds while `kestrel-live` names the first. The patches back to that have the same bytes.
The branch moves, the last build is withdrawn, and the fleet is upgraded. With CONTROL=1 `--from` names the four bases.

Expected (studios.md): publishing the same folder again brings back a withdrawn build.
"""

import os
from pathlib import Path

from studio_lib import CONTROL, Fleet, last_line, main, make_build, need, wait_for


def case(program):
    fleet, versions = Fleet(os.environ["TIDECAST_0_5"]), [f"1.{nth}" for nth in range(5)]
    for version in versions:
        fleet.publish(make_build(version, version), f"kestrel-{version}")
        if version == "1.0":
            fleet.ci_ok("branch", "set", "kestrel-live", "kestrel-1.0")
    fleet.ci_ok("branch", "set", "kestrel-live", "kestrel-1.3")
    fleet.ci_ok("withdraw", "kestrel-1.4")
    # The upgrade would keep any index that it still found.
    index = fleet.titles()["kestrel-1.4"]["object"]
    wait_for(lambda: not any(Path("fleet").rglob(f"{index}*")), 120, "the edge to free the index")
    fleet.up.terminate()
    fleet.up.wait()
    fleet.program = program
    fleet.start()
    bases = [f"--from=kestrel-{it}" for it in reversed(versions[:-1])] if CONTROL else []
    done = fleet.ci("publish", "1.4", "--name", "kestrel-1.4", *bases)
    need(done.returncode == 0 or "never changes its bytes" in done.stderr, last_line(done))
    return done.returncode != 0, last_line(done)


main(case)
