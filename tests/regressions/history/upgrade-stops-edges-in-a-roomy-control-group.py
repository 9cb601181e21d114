"""An edge that uses a small part of its control group's limit stops once it is upgraded. TIDECAST_0_5 names the old program.

1. An edge of 0.5 has 8 threads, 30,000 revoked consoles (CONTROL=1: 10,000), and a control group of 512 MiB.
   The group is a mock: its limit is a file in this script's own mount namespace, and the script prints the edge's peak.
2. It is upgraded.

Expected (B20, which refuses a start only under a `ulimit`, and "Edges can be upgraded one at a time"): it serves.
"""

import os
import re
import signal
from pathlib import Path

from harness import CONTROL, need, say, sh, until, verdict
from harness.commands import write_list
from harness.lab import Lab, log_end


def case(lab):
    sh("mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup")
    os.mkdir("/sys/fs/cgroup/memory")
    for name in "memory.max", "memory/memory.limit_in_bytes":
        Path("/sys/fs/cgroup", name).write_text(f"{512 << 20}\n")
    new, lab.program = lab.program, os.environ["TIDECAST_0_5"]
    lab.init(1)
    lab.install(0)
    config = Path("host-0/edge/edge.toml")
    config.write_text(config.read_text().replace("threads = 1", "threads = 8"))
    lab.start(0)
    need(lab.is_ready(), "0.5 did not start")
    lab.publish("game")
    write_list("list", 10_000 if CONTROL else 30_000)
    lab.must("revoke", "--fleet", "fleet", "--literal", "--file", "list", quiet=True)
    need(until(lambda: lab.gets("game"), 60), "0.5 does not serve")
    say(re.search("VmHWM.*", Path(f"/proc/{lab.edges[0].pid}/status").read_text())[0])
    lab.stop(how=signal.SIGTERM)
    lab.start(0, program=new)
    until(lambda: lab.edges[0].poll() is not None, 12)
    return not lab.gets("game"), log_end(0)


verdict(*case(Lab()))
