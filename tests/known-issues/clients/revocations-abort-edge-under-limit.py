#!/usr/bin/env python3
"""An edge starts under a limit on its memory, and then takes more revocations than fit in it. It aborts, where it
should refuse them. CONTROL=1 revokes 1,000.

Usage, as root: revocations-abort-edge-under-limit.py TIDECAST
"""

import os
import signal
from pathlib import Path

import clients_lib as lib

CONSOLES, LIMIT_MIB = 1000 if lib.CONTROL else 1_000_000, 400
cores = ",".join(str(core) for core in sorted(os.sched_getaffinity(0))[:2])

lib.fleet(edges=1)
lib.EDGES[0].terminate()
lib.EDGES[0].wait()
command = f"taskset -c {cores} prlimit --core=0 --as={LIMIT_MIB << 20} {lib.T} edge --config edge0/edge.toml"
edge, log = lib.spawn("edge0", command.split(), "limited.log"), Path("limited.log").read_text
lib.until(lambda: "ready, with every title" in log(), 90, "the edge")

Path("stolen.txt").write_text("".join(f"console-{number:028}\n" for number in range(CONSOLES)))
revoke = lib.spawn("edge0", [lib.T, "revoke", "--fleet", "fleet", "--file", "stolen.txt"], "revoke.log")
lib.until(lambda: edge.poll() is not None or revoke.poll() is not None, 400, "the revocations")
if edge.poll() == -signal.SIGABRT and "memory allocation of" in log():
    lib.verdict(True, f"With {LIMIT_MIB} MiB, the edge aborted on {CONSOLES} revocations.")
if edge.poll() is not None:
    lib.give_up(log()[-1500:])
lib.verdict(False, f"The edge still runs, and `revoke` exited {revoke.poll()}.")
