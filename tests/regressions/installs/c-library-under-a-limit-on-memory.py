"""Under a limit on memory, the C library refuses a download or finishes it."""

from pathlib import Path

from harness import MB, bug, fine
from harness.c_library import build_example, publish_pack, start_example, start_fleet
from harness.folders import end


def body():
    build_example()
    lab = start_fleet()
    publish_pack(lab)
    for limit, mib in ("as", 70), ("data", 50), ("as", 170), ("as", 290):
        code, words = end(start_example(f"--{limit}={mib * MB}"), 200)
        if not (code == 0 if mib > 128 else code > 0 and "a download needs" in words):
            bug(f"with --{limit} at {mib} MiB, it gave {code}: {words}")
        Path("pack").unlink(missing_ok=code != 0)
    fine("each download was refused or finished")


body()
