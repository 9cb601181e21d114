#!/usr/bin/env python3
"""Temporary rows stay "unless the next title needs their room" (docs/sdk/library.md).

An application with no `scratch_path` reserves a title's room in `open`. It has paused a title of 40 MB at 30, and has
3 MB free. It then updates an installed game of 30 MB in place, to 36 MB. Every run ends with a full disk, though it lacks
3 MB beside 30 MB of unused rows. CONTROL=1 reserves nothing for the game.

Usage, as root: paused-rows-block-an-installed-games-update.py TIDECAST C_LIBRARY_PREFIX
"""

import shutil

from history_lib import CONTROL, main
from storage_lib import Storage, download, is_copy, set_up


def case(lab):
    set_up(lab, 200)
    lab.publish("other", 40)
    lab.publish("game", 36)
    assert download(lab, "other", Storage("home/other", reserves=True), cancel_at=30)[0] == "CANCELLED"
    lab.hub("fallocate -l 30000000 home/game")
    lab.hub(f"fallocate -l {shutil.disk_usage('home').free - 3_000_000} home/rest")
    game = Storage("home/game", reserves=not CONTROL)
    ends = [download(lab, "game", game)[0] for _ in range(3)]
    broken = ends == ["DISK_FULL"] * 3
    assert broken or is_copy(lab, "home/game", "game")
    return broken, f"three runs that lacked 3 MB beside 30 of unused rows ended with {ends}"


main(case)
