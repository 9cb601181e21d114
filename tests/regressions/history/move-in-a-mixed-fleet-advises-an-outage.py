"""With one healthy edge of 0.6 among three, a move says that the fleet has no voter to spare.

TIDECAST_0_6 names the old program. CONTROL=1 upgrades every edge.

Expected: a healthy fleet of three is not told to restart its edges together, which stops it.
"""

import os

from harness import CONTROL, need, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
    lab.init(3)
    lab.program = new
    lab.install(0, 1, 2)
    lab.start(0, 1)
    lab.start(2, program=None if CONTROL else os.environ["TIDECAST_0_6"])
    need(lab.is_ready(), "the fleet did not become ready")
    result = lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / "second")
    return "no voter to spare" in result.text, last_line(result)


verdict(*case(Lab()))
