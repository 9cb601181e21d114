"""The C library's application lives, if the memory that a download began with has gone when it is needed.

The download finishes or gives an error, and the next one finishes. With CONTROL=1 the memory stays.
"""

import resource
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need
from harness.c_library import build_example, publish_pack, start_example, start_fleet
from harness.folders import end


def body():
    build_example()
    lab = start_fleet()
    process = start_example()
    need(any("no title" in line for line in process.stdout), "it did not wait for its title")
    used = int(Path(f"/proc/{process.pid}/statm").read_text().split()[0]) * resource.getpagesize()
    if not CONTROL:
        resource.prlimit(process.pid, resource.RLIMIT_AS, (used + 5 * MB,) * 2)
    publish_pack(lab)
    code, words = end(process)
    if code < 0:
        bug(f"signal {-code} ended the application: {words}")
    code, words = end(start_example())
    if code != 0 or Path("pack").read_bytes() != Path("pack.bin").read_bytes():
        bug(f"the next download gave {code}: {words}")
    fine("the application lived")


body()
