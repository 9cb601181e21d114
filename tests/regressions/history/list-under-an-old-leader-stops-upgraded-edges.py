"""While 0.6 leads, a list that does not fit the upgraded edges' control groups is taken, and stops them.

1. Three edges of 0.6 (TIDECAST_0_6) each have a control group of 128 MiB. Upgrade the two that don't lead
   (CONTROL=1: all three). The group is a mock: its limit is a file in this script's own mount namespace.
2. Revoke a list of 500,000 consoles.

Expected (capacity.md): the fleet refuses a list that would not fit in any edge's control group, and serves on.
"""

import os
import re
import signal
from pathlib import Path

from harness import CONTROL, need, sh, until, verdict
from harness.commands import last_line, write_list
from harness.lab import Lab, log_end


def leader(lab):
    found = until(lambda: re.search(r"(?m)^(\d) .*leader", lab.run("status", "--fleet", "fleet", quiet=True).out), 60)
    need(found, "no edge leads")
    return int(found[1])


def case(lab):
    sh("mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup")
    os.mkdir("/sys/fs/cgroup/memory")
    for name in "memory.max", "memory/memory.limit_in_bytes":
        Path("/sys/fs/cgroup", name).write_text(f"{128 << 20}\n")
    new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    lab.program, first = new, leader(lab)
    for n in [n for n in range(3) if CONTROL or n != first]:
        lab.stop(n, how=signal.SIGTERM)
        lab.start(n)
        need(lab.is_ready(), "the upgrade failed")
    for _ in range(0 if CONTROL else 12):
        if (other := leader(lab)) == first:
            break
        lab.reinstall_in_turn(other)
    else:
        need(CONTROL, "0.6 no longer leads")
    write_list("list", 500_000, width=100)
    revoked = lab.run("revoke", "--fleet", "fleet", "--literal", "--file", "list", timeout=300)
    for n, edge in lab.edges.items():
        if edge.poll() is not None:
            return True, f"edge {n} has stopped: {log_end(n)}"
    need(until(lambda: lab.gets("game"), 30), "the fleet does not serve")
    return False, last_line(revoked)


verdict(*case(Lab()))
