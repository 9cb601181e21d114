#!/usr/bin/env python3
"""An edge with its default settings and no consoles runs under the limit on memory that docs/capacity.md names. It aborts
when 48 titles are published at once. Whether enough of them overlap is a matter of chance.
CONTROL=1 publishes them one after another.

Usage, as root: many-publishes-abort-edge-under-limit.py TIDECAST
"""

import os
import signal
from pathlib import Path

import clients_lib as lib

cores = [str(core) for core in sorted(os.sched_getaffinity(0))[:4]]
TITLES, LIMIT_MIB = 48, 256 + len(cores) * 32

lib.fleet(edges=1)
lib.EDGES[0].terminate()
lib.EDGES[0].wait()
lib.sh("sed -i '/^threads = /d' edge0/edge.toml")
limits = ["taskset", "-c", ",".join(cores), "prlimit", "--core=0", f"--as={LIMIT_MIB << 20}"]
edge = lib.spawn("edge0", [*limits, lib.T, "edge", "--config", "edge0/edge.toml"], "limited.log")
log = Path("limited.log").read_text
lib.until(lambda: "ready, with every title" in log() or edge.poll() is not None, 90, "the edge")
if edge.poll() == 1 and "of memory" in log():
    lib.verdict(False, f"The edge refused to start: {log().strip()}")
if edge.poll() is not None:
    lib.give_up(log())

lib.sh(f"for n in $(seq {TITLES}); do echo $n >t$n; truncate -s 40M t$n; done")
command = f"seq {TITLES} | xargs -P {1 if lib.CONTROL else TITLES} -I % {lib.T} publish --fleet fleet t% --name t%"
publish = lib.spawn("edge0", ["sh", "-c", command], "publish.log")
lib.until(lambda: edge.poll() is not None or publish.poll() is not None, 400, "the titles")
has_aborted = edge.poll() == -signal.SIGABRT and "memory allocation of" in log()
if not has_aborted and publish.poll() != 0:
    lib.give_up(log()[-1500:] + Path("publish.log").read_text()[-1500:])
outcome = "aborted on" if has_aborted else "published"
lib.verdict(has_aborted, f"With {len(cores)} cores and {LIMIT_MIB} MiB, the edge {outcome} {TITLES} titles of 40 MiB.")
