"""A `reschedule` that is repeated after a restore embargoes a returning preload's open parts, so nobody can preload.

1. Publish game-2 with --preload. Restore two edges and the archive from before that.
2. Repeat a `reschedule`, as backup.md says. It is refused. (CONTROL=1 runs it only after step 3.)
3. The third edge returns. Schedule live's move to game-2.

Expected (studios.md): once a move to it is scheduled, `get BRANCH --preload` downloads it.
"""

from harness import CONTROL, need, verdict
from harness.commands import last_line
from harness.lab import Lab
from harness.outages import back_up, bring_back_edge_2, restore_without_edge_2


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    back_up(lab)
    lab.publish_build("game-2", "--preload")
    restore_without_edge_2(lab)
    reschedule = "reschedule", "--fleet", "fleet", "game-2", "--release-in", "30d"
    if not CONTROL:
        need(lab.run(*reschedule).code == 1, "the reschedule was not refused")
    bring_back_edge_2(lab)
    if CONTROL:
        lab.must(*reschedule)
    lab.admin("branch", "set", "live", "game-2", "--release-in", "30d")
    need(lab.is_ready(), "the fleet is not ready")
    lab.admin("list")
    got = lab.run("get", "--fleet", "fleet", "live", "-o", "game", "--preload", "--unicast-only", "--timeout", "20s")
    if got.code == 0:
        return False, "the preload works"
    need("not released yet" in got.text, "the preload failed for another reason")
    return True, last_line(got)


verdict(*case(Lab()))
