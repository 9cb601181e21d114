"""An idle fleet that has no room for the indexes of 0.5's builds offers them for ever, and stores each refusal.

TIDECAST_0_5 names the old program.

1. An edge of 0.5 with a `ulimit -v` has 32 builds. The same long list is revoked 14 times (CONTROL=1: twice).
2. It is upgraded, and nobody runs a command.

Expected: the archive gains an entry only for a change, so it stops growing.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, need, verdict
from harness.lab import LIMITED, Lab


def case(lab):
    new, lab.program = lab.program, os.environ["TIDECAST_0_5"]
    lab.init(1)
    lab.wrappers[0] = LIMITED
    lab.bring_up(0)
    os.mkdir("build")
    for n in range(32):
        Path("build/data").write_bytes(os.urandom(2000))
        lab.must("publish", "--fleet", "fleet", "build", "--name", f"game-{n}", "--unchecked", quiet=True)
    lab.repeat_list(2 if CONTROL else 14)
    lab.program = new
    lab.reinstall_in_turn(0)
    time.sleep(12)

    def entries():
        return sum(it.is_file() for it in Path("fleet.archive").glob("**/log/**/*"))

    first = entries()
    need(first, "the archive has no entries")
    time.sleep(21)
    return entries() > first + 1, f"the idle fleet's archive went from {first} to {entries()} entries in 21 s"


verdict(*case(Lab()))
