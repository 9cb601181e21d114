#!/usr/bin/env python3
"""A withdrawn title is published again while edge 2 of three is down, and the logs of edges 0 and 1 are then damaged. The fleet is
held, and the operator runs `restore` and `restore --resume`. storage.md says that a copy
stays if a held fleet did not list it. So the last copies must outlast a rolling restart of the edges.
Usage, as root: restart-after-restore-deletes-titles.py TIDECAST      (CONTROL=1: no edge is restarted)"""

import time

from core_lib import CONTROL, run, say, sh, until


def case(fleet):
    fleet.found(3)
    fleet.title("patch", 5e6)
    fleet.must("withdraw patch")
    assert until(lambda: not any(fleet.copies(edge) for edge in range(3)), 50), "not freed"
    fleet.stop(2)
    fleet.title("patch", 5e6, wait=False)
    fleet.kill(0, 1)
    for edge in 0, 1:
        with open(f"host{edge}/data/fleet-log.redb", "r+b") as log:
            log.write(bytes(4096))

    def count():
        return sum(len(fleet.copies(edge)) for edge in range(3))

    before = count()
    fleet.start(0, 1, 2)
    assert until(lambda: fleet.status().get("hold"), 30, 0.5), "no hold"
    say(fleet.admin("restore").stdout.strip())
    say(fleet.must("restore --resume").strip())
    time.sleep(3)
    say(count(), "copies after the restore;", fleet.must("list"))
    for edge in () if CONTROL else (0, 1):
        fleet.stop(edge)
        fleet.start(edge)
        assert until(lambda edge=edge: fleet.health(edge) == "serving", 30), "no restart"
    until(lambda: count() == 0, 50, 0.5)
    say(sh("grep -h 'letting go' edge?.log", check=False).stdout.strip())
    return count() >= before, f"copies of the confirmed title: {before} before, {count()} after"


run(case)
