#!/usr/bin/env python3
"""A cancel keeps everything, and temporary rows stay "unless the next title needs their room" (docs/sdk/library.md).

An application with no `scratch_path` has one disk of 100 MB. It pauses a title of 40 MB at 30, and downloads another of
40, whose room it has reserved already, as an earlier run would have. That fits beside the rows, but the library counts
the room a second time, and deletes them. CONTROL=1 reserves it only in `open`.

Usage, as root: resumed-title-is-counted-twice.py TIDECAST C_LIBRARY_PREFIX
"""

import os

from history_lib import CONTROL, main
from storage_lib import Storage, download, is_copy, set_up


def case(lab):
    set_up(lab, 100)
    lab.publish("first", 40)
    lab.publish("second", 40)
    first, second = Storage("home/first"), Storage("home/second", reserves=True)
    assert download(lab, "first", first, cancel_at=30)[0] == "CANCELLED"
    [rows] = lab.dir.glob("home/tidecast-*/*")
    if not CONTROL:
        os.posix_fallocate(second.file, 0, os.path.getsize("second.bin"))
    assert download(lab, "second", second)[0] == "OK" and is_copy(lab, "home/second", "second")
    return not rows.exists(), f"the paused title's rows {'stayed' if rows.exists() else 'went'}"


main(case)
