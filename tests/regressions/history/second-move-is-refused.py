"""A fleet that stopped half way through a move can't be moved to a third place without the flag that gives changes up.

1. Move the archive of two edges to a place that their hosts can't write.
2. Install and restart the first edge, which stops the fleet (CONTROL=1: both edges).
3. With every voter up, move the archive to a place that works.

Expected: with most voters up, `seed-archive` moves the archive. Both edges and the folder know of the first move.
"""

import signal
import time

from harness import CONTROL, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(2)
    lab.bring_up(0, 1)
    lab.publish("game")
    lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / "second")
    read_only = ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro second second && exec "$@"', "-"]
    for n in (0, 1) if CONTROL else (0,):
        lab.stop(n, how=signal.SIGTERM)
        lab.install(n)
        lab.wrappers[n] = read_only
        lab.start(n)
    time.sleep(10)
    lab.run("status", "--fleet", "fleet")
    result = lab.run("seed-archive", "--fleet", "fleet", "--archive", lab.root / "third")
    if result.code:
        return True, last_line(result)
    lab.stop()
    lab.bring_up(0, 1)
    return not lab.gets("game"), "the archive moved"


verdict(*case(Lab()))
