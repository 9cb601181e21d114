"""In a full fleet, a gateway must go on with the response whose request brought a new token.

1. A client reads a title through a gateway, whose download is on a channel. Another console takes the fleet's last place.
2. The client opens a second connection for the title, with a later token of the same player. An edge accepts that by the download's pass.

Expected: both responses go on, since the download gets its keys all the while.
With CONTROL=1 the second request has the first token. With CONTROL=room the fleet is not full.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, need, verdict, wait_for
from harness.bridge import host
from harness.consoles import Fetch, Get, start_gateway
from harness.logins import login_service
from harness.provider import Provider

lab = Provider(slowest="1Mbit", fastest="2Mbit", threads=1).found(1)
lab.title("game", 20 << 20)
lab.stop()
config = Path("host-0/edge/edge.toml")
config.write_text(f"max_connections = {9 if os.environ.get('CONTROL') == 'room' else 2}\n" + config.read_text())
lab.start(0)
need(lab.is_ready(), "the edge did not return")
sign = login_service(lab, "--platform red")
start_gateway(lab, host("home", 200), "--store store --max-rate 1Mbit")
old = sign("alice", life=3600)
first = Fetch("home", "game", old)
wait_for(lambda: first.body, 15, "the first response")
time.sleep(4)
other = Get(lab, host("other", 201), "game", "--wait --unicast-only --max-rate 300kbit")
wait_for(lambda: other.writes, 30, "the other console")
second = Fetch("home", "game", old if CONTROL else sign("alice", life=7200))
second.wait(45)
need(second.status == 200 and not first.ended, f"first: {first}; second: {second}")
verdict(second.is_cut, f"The first response: {first}. The second: {second}.")
