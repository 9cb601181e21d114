"""A console that can get no connection must go on by its key pass, though every edge has been restarted.

1. A console is a member of a channel. The edges then hear nothing from it but its key pass.
2. Every edge is killed, and is started again 25 s later, when all of the console's keys have ended.

Expected: the console gains blocks again within 10 s of the fleet's return.
With CONTROL=1 the edges are left running.
"""

import re
import time

from harness import CONTROL, need, verdict, wait_for
from harness.bridge import host, v4
from harness.consoles import Get
from harness.provider import Provider

lab = Provider(slowest="2Mbit", fastest="4Mbit").found(3)
lab.title("game", 30 << 20)
host("home", 200)
console = Get(lab, "home", "game", "--wait --max-rate 2Mbit")
wait_for(lambda: re.search(r"on \d+ layer", console.log()) and console.percent() >= 3, 30, "the console to join")
lab.drop_at_edges(f"meta l4proto udp @th,64,72 0xc01a1a1a1a0000{b'p?'.hex()} accept; ip saddr {v4(200)} drop;")
if not CONTROL:
    lab.stop()
    time.sleep(25)
    lab.start(0, 1, 2)
need(lab.is_ready(seconds=40), "the fleet did not return")
before = console.percent()
time.sleep(10 + 4)  # It tells of its progress every 2 s, and a percent takes over one.
gain = console.percent() - before
verdict(gain <= 0, f"The console gained {gain}% after the fleet's return.")
