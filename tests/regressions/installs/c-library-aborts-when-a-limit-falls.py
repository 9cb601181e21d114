"""The C library's application lives if its limit on addresses falls during a download.

1. The C++ example downloads one title. Once channels bring rows, `ulimit -v` falls to 5 MB under its size.

Expected: it finishes or gives TIDECAST_STATUS_NO_MEMORY. With CONTROL=1 the limit leaves it 40 MB.
"""

import re
import resource
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, sh
from harness.c_library import build_example, publish_pack, start_example, start_fleet
from harness.folders import end


def body():
    build_example()
    lab = start_fleet()
    publish_pack(lab)
    for attempt in range(2):
        sh("sh", "-c", "rm -f pack pack.*")
        process = start_example()
        need(any(re.search(r"[1-9]\d* by multicast", line) for line in process.stdout), "no row came by multicast")
        used = int(Path(f"/proc/{process.pid}/statm").read_text().split()[0]) * resource.getpagesize()
        resource.prlimit(process.pid, resource.RLIMIT_AS, (used + (40 if CONTROL else -5) * MB,) * 2)
        code, words = end(process)
        if code < 0:
            bug(f"signal {-code} ended the application at try {attempt + 1}: {words[-80:]}")
    fine("the application lived")


body()
