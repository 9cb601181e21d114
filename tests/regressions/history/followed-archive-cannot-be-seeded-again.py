"""`seed-archive` refused the whole copies of all voters, if they had followed a mark to the archive that is lost.

1. Move the archive. The edges follow, and `status` shows nothing to do (CONTROL=1: install them again).
2. Confirm a change. Lose the new archive in a power cut, and run `seed-archive`.

Expected: it needs no --give-up-later-changes, as each copy has heard of the move.
"""

from harness import CONTROL, need, sh, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / "second")
    lab.publish("game")
    need(lab.is_ready(), "the edges did not follow")
    lab.stop()
    if CONTROL:
        lab.install(0, 1, 2)
    sh("rm", "-r", "second")
    lab.start(0, 1, 2)
    need(until(lambda: all(edge["report"] for edge in lab.status()["edges"]), 30), "an edge does not answer")
    result = lab.run("seed-archive", "--fleet", "fleet")
    return result.code != 0 or not lab.can_serve(30), last_line(result)


verdict(*case(Lab()))
