"""A download remembers its line, and the next starts from that. A memory that has become wrong is corrected.

CONTROL=1: the line keeps its rate.
"""

import json
from pathlib import Path

from harness import CONTROL, MB, need, verdict
from harness.homes import Home, SnoopingProvider


def remembered_mbit():
    return [json.loads(it.read_text())["rate_bps"] / 1e6 for it in Path().glob("tidecast-*/line-*")]


lab = SnoopingProvider(slowest="8Mbit").found(1)
lab.title("patch", 20 * MB)
home = Home(lab, 40)
home.start("patch")
need(home.finishes(60), "the first download did not end")
first, mbit = remembered_mbit(), 40 if CONTROL else 16
home.set_rate(mbit)
home.start("patch")
need(home.finishes(60), "the second download did not end")
second, has_recalled = remembered_mbit(), "Share(Opening)" in home.said()
is_right = len(first) == len(second) == 1 and 28 < first[0] < 44 and 0.7 < second[0] / mbit < 1.1
verdict(not (is_right and has_recalled), f"it kept {first} and {second} Mbit/s, and recalled: {has_recalled}")
