"""Edges of 0.6 did not answer newer consoles' probes. Those whose edge stopped took that for blocked UDP.

1. Upgrade one edge of three, and have four consoles download from it.
2. Stop it.

Expected: each goes on at an old edge within 2 s, and opens no tunnel.
"""

import os
import signal
import time

from harness import PROGRAM, need, sh, until, verdict, wait_for
from harness.bridge import host, v4
from harness.consoles import Get
from harness.provider import Provider

CONNECTED = "connected to an edge"

lab = Provider(slowest="1Mbit", fastest="50Mbit")
lab.program = os.environ["TIDECAST_0_6"]
lab.found(3)
lab.title("game", 20 << 20)
lab.program = PROGRAM
lab.stop(0, how=signal.SIGTERM)
lab.start(0)
need(lab.is_ready(seconds=60), "not ready")
homes = [host(f"home{n}", 200 + n) for n in range(4)]
WALL = f"table inet wall {{ chain in {{ type filter hook input priority 0; ip saddr {v4(200)}-{v4(210)} drop; }}; }}"
for edge in ["edge1", "edge2"]:
    sh("nft", WALL, on=edge)
gets = [Get(lab, home, "game", "--unicast-only --max-rate 2Mbit") for home in homes]
wait_for(lambda: all(len(it.writes) > 3 for it in gets), 30, "blocks")
need(not any(it.events("over HTTPS") for it in gets), "a console has a tunnel already")
for edge in ["edge1", "edge2"]:
    sh("nft delete table inet wall", on=edge)
stopped = time.time()
lab.stop(0, how=signal.SIGTERM)
until(lambda: all(it.events(CONNECTED)[-1][0] > stopped for it in gets), 15)
took = [round(it.events(CONNECTED)[-1][0] - stopped, 1) for it in gets]
tunnels = sum(bool(it.events("over HTTPS")) for it in gets)
verdict(tunnels or not all(0 <= it < 2 for it in took), f"they moved after {took} s, and {tunnels} opened tunnels")
