"""A fleet of 0.7 (TIDECAST_0_7) with a feed is upgraded edge by edge, and each edge gets its turn to lead on the way.

Expected: what 0.7 stored opens whole, and the commands of both versions keep changing and reading the feed.
CONTROL=1 restarts the edges with 0.7.
"""

import os
import signal

from harness import CONTROL, bug, fine, need, until
from harness.feeds import feed, link_of, set_map
from harness.lab import Lab

lab = Lab()
old = os.environ["TIDECAST_0_7"]
new, lab.program = old if CONTROL else lab.program, old
lab.init(3)
lab.bring_up(0, 1, 2)
set_map(lab, "first", "moved")
homes = {"10.1.0.1": "first", "10.1.0.2": "moved"}
feed(lab, "10.1.0.1, first\n10.1.0.2, first\n")
feed(lab, "10.1.0.2, moved\n", "--changes")
programs = dict.fromkeys(range(3), old)


def restart(*numbers):
    lab.stop(*numbers, how=signal.SIGTERM)
    for n in numbers:
        lab.start(n, program=programs[n])
    need(lab.is_ready(), "the fleet is not ready")


def check(when):
    def wrong():
        return {home: link for home in homes if (link := link_of(lab, home)) != homes[home]}

    # An edge of 0.7 answers from its own copy, which may be a moment behind.
    if not until(lambda: not wrong(), 5):
        bug(f"{when}, these homes are misplaced: {wrong()}")


def use_feed(when):
    for program, is_whole in (new, False), (old, True), (old, False), (new, True):
        lab.program = program
        check(when)
        homes[home := f"10.2.0.{len(homes)}"] = "moved"
        lines = "".join(f"{it}, {homes[it]}\n" for it in (homes if is_whole else [home]))
        feed(lab, lines, "" if is_whole else "--changes")
    check(when)


for edge in range(3):
    programs[edge] = new
    restart(edge)
    for _ in range(2):
        leader = lab.status()["leader"]
        use_feed(f"with {edge + 1} edges upgraded and edge {leader} leading")
        restart(leader)
restart(0, 1, 2)
check("after a restart of every edge")
fine(f"all {len(homes)} homes are in place")
