#!/usr/bin/env python3
"""A cancel keeps what is stored, and temporary rows stay "unless the next title needs their room" (docs/sdk/library.md).

An application with no `scratch_path` has one disk of 200 MB, and reserves a title's room in `open`. It pauses a title
of 40 MB at 30. The user then asks for one of 180 MB, which would fit only in the paused one's file, without its rows.
It goes to a new file and fails as it should, but the paused title has lost all that it had received.
CONTROL=1 leaves that request out.

Usage, as root: title-that-cant-fit-deletes-rows.py TIDECAST C_LIBRARY_PREFIX
"""

from history_lib import CONTROL, main
from storage_lib import Storage, download, is_copy, set_up


def case(lab):
    set_up(lab, 200)
    lab.publish("paused", 40)
    lab.publish("large", 180)
    paused = Storage("home/paused", reserves=True)
    assert download(lab, "paused", paused, cancel_at=30)[0] == "CANCELLED"
    if not CONTROL:
        assert download(lab, "large", Storage("home/large", reserves=True))[0] == "DISK_FULL"
    status, came = download(lab, "paused", paused)
    assert status == "OK" and is_copy(lab, "home/paused", "paused")
    return came > 25, f"the paused title's last 10 MB cost {came:.0f} MB"


main(case)
