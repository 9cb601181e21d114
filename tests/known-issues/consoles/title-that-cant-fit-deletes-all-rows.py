#!/usr/bin/env python3
"""A title that "no longer fits at all" ends with `DiskFull`, "and keeps its rows" (docs/sdk/library.md, C10).

An application with no `scratch_path` has one disk of 200 MB, and reserves a title's room in `open`. It pauses two titles
of 40 MB at 30. The user then asks for one of 150 MB, which can't fit with or without their rows. It fails as it should,
but both paused titles have lost all that they had received. CONTROL=1 leaves that request out.

Usage, as root: title-that-cant-fit-deletes-all-rows.py TIDECAST C_LIBRARY_PREFIX
"""

from history_lib import CONTROL, main
from storage_lib import Storage, download, is_copy, set_up


def case(lab):
    set_up(lab, 200)
    for title, megabytes in (("first", 40), ("second", 40), ("large", 150)):
        lab.publish(title, megabytes)
    paused = {title: Storage(f"home/{title}", reserves=True) for title in ("first", "second")}
    for title, storage in paused.items():
        assert download(lab, title, storage, cancel_at=30)[0] == "CANCELLED"
    if not CONTROL:
        assert download(lab, "large", Storage("home/large", reserves=True))[0] == "DISK_FULL"
    kept = len(list(lab.dir.glob("home/tidecast-*/*")))
    status, came = download(lab, "second", paused["second"])
    assert status == "OK" and is_copy(lab, "home/second", "second")
    return came > 25, f"{kept} of 2 files of rows stayed, and a paused title's last 10 MB cost {came:.0f} MB"


main(case)
