#!/usr/bin/env python3
"""After any error a new download resumes, and with no room for scratch space the title comes by unicast (C10, C16).

An application with no `scratch_path` cancels a title of 40 MB at 30. Other files then leave 55 MB of its disk for the
title and its rows. Its storage reserves the title's room at the first `write`. Every run ends with a full disk, since
a failed run counts on the title's own rows making way, and they never do for such a storage.
CONTROL=1 writes each block as it comes.

Usage, as root: own-rows-block-storage-that-writes-late.py TIDECAST C_LIBRARY_PREFIX
"""

import os

from history_lib import CONTROL, main
from storage_lib import Storage, download, is_copy, set_up


class Reserving(Storage):
    def write(self, *arguments):
        try:
            if not self.held:
                os.posix_fallocate(self.file, 0, 40_000_000)
        except OSError as error:
            return error.errno
        return super().write(*arguments)


def case(lab):
    set_up(lab, 120)
    lab.publish("game", 40)
    game = (Storage if CONTROL else Reserving)("home/game")
    assert download(lab, "game", game, cancel_at=30)[0] == "CANCELLED"
    lab.hub("fallocate -l 65000000 home/other")
    ends = [download(lab, "game", game)[0] for _ in range(4)]
    broken = ends == ["DISK_FULL"] * 4
    assert broken or is_copy(lab, "home/game", "game")
    return broken, f"four runs for 40 MB, with 55 for it and its rows, ended with {ends}"


main(case)
