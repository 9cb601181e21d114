"""A rollback does not hold a build that was published in an outage with no hold.

1. The archive's disk fills. Publish game-2 with a release time of now.
2. Move live to it, and back. (CONTROL=1 leaves this out.) The archive returns.

Expected (studios.md): after a rollback, players can still ask for the build by name.
"""

import os
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab
from harness.outages import init_with_small_archive, leave_room


def case(lab):
    init_with_small_archive(lab, 1)
    lab.bring_up(0)
    lab.publish_build("game-1")
    lab.admin("branch", "set", "live", "game-1")
    leave_room(0)
    os.mkdir("game-2")
    Path("game-2/version").write_text("game-2")
    lab.unconfirmed("publish", "game-2", "--name", "game-2", "--no-patches", "--release-in", "0s")
    if not CONTROL:
        lab.unconfirmed("branch", "set", "live", "game-2")
        lab.unconfirmed("branch", "back", "live")
    leave_room(1000)
    need(until(lambda: lab.run("branch", "set", "live", "game-1", "--fleet", "fleet").code == 0, 60), "no archive")
    need(lab.installs("live") == "game-1", "the fleet does not serve")
    got = lab.installs("game-2")
    return got is None, f"the name game-2 gives {got}"


verdict(*case(Lab()))
