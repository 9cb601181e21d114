"""A branch that was removed gives nothing, though the archive has only its move.

1. game-2 is out on a private beta. The archive's disk fills. A new branch, demo, is set to game-2 by mistake,
   and removed. Other changes come between the two. (CONTROL=1 gives the archive room for all of them.)
2. The archive gets room for some of the backlog.

Expected (bug 723): an edge serves what is confirmed, less what any later entry takes away.
"""

from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab
from harness.outages import init_with_small_archive, leave_room


def case(lab):
    init_with_small_archive(lab, 1)
    lab.bring_up(0)
    lab.publish_build("game-1")
    lab.admin("branch", "set", "live", "game-1")
    lab.publish_build("game-2", "--hold")
    lab.publish_build("other-1", "--hold")
    lab.admin("branch", "set", "beta", "game-2")
    held = lab.titles()["other-1"]["release_at"]
    Path("token").write_text(lab.must("token", "--fleet", "fleet", "--title", "demo", "player", quiet=True).out)
    leave_room(0)
    lab.unconfirmed("branch", "set", "demo", "game-2")
    for _ in range(20):
        lab.unconfirmed("reschedule", "other-1", "--release-in", "0s")
    lab.unconfirmed("branch", "remove", "demo")
    leave_room(1000 if CONTROL else 20)
    need(until(lambda: lab.titles()["other-1"]["release_at"] != held, 40), "nothing was confirmed")
    if CONTROL:
        lab.admin("branch", "set", "live", "game-1")
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only", "--timeout", "8s"
    if lab.run("get", "demo", "-o", "game", *player).code == 0:
        return True, f"a player of the removed branch has installed {Path('game/version').read_text()}"
    return False, "the removed branch gives nothing"


verdict(*case(Lab()))
