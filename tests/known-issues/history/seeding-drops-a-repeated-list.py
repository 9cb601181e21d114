#!/usr/bin/env python3
"""Mending a restore drops a confirmed ban that was part of a long list, for an older `unrevoke`.

1. Revoke a list of 1,000 consoles (CONTROL=1: 10). Back up the edges and their archive. Let one console back in.
2. Restore the backup. Revoke the list again, with one more console, and publish a title.
3. Follow the manual: move the archive aside, and seed it from the folder.

Expected: every console of the later `revoke` stays revoked, however long its list was.
"""

import os

from moving_lib import CONTROL, main, need, until, write_list


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    count = 10 if CONTROL else 1000
    write_list("list", count, "cheat")
    lab.must("revoke", "--fleet", "fleet", "--literal", "--file", "list", quiet=True)
    machines = "host-0", "host-1", "host-2", "fleet.archive"
    lab.back_up(*machines, "fleet")
    lab.must("unrevoke", "--fleet", "fleet", "cheat")
    lab.stop()
    lab.restore(*machines)
    lab.start(0, 1, 2)
    need(lab.can_serve(30), "the restored fleet does not serve")
    write_list("list", count, "cheat", "another")
    # The daily job has a folder of its own, which knows nothing of the lost change.
    lab.must("revoke", "--fleet", "backup/fleet", "--literal", "--file", "list", quiet=True)
    lab.publish("patch", "backup/fleet")
    need(not lab.gets("game", console="cheat"), "the ban never held")
    os.rename("fleet.archive", "aside")
    lab.must("seed-archive", "--fleet", "fleet", "--give-up-later-changes", "--from", "folder")

    def revoked():
        return lab.run("revocations", "--fleet", "fleet", quiet=True).out

    need(lab.is_ready() and until(lambda: "another" in revoked(), 15, 1), "the fleet was not mended")
    need(lab.gets("game") and until(lambda: lab.gets("patch"), 10), "the titles are not served")
    if lab.gets("game", console="cheat"):
        return True, "one console of the list is served again, though nothing has undone its latest ban"
    return False, "the whole list stays revoked"


main(case)
