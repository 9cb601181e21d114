"""A gateway whose download goes on by its key pass can't take a renewal while three other titles wait for a place.

1. A launcher gets a title with a token that lasts 30 s. Slow homes take all other places, and the gateway's edge is killed.
2. The launcher asks for three small titles too. Each gets 503, and is asked for again after its `Retry-After`.
3. The launcher renews the first token in time, by HEAD requests.

Expected: the renewal is taken, and the response goes on past the first token's end. With CONTROL=1 there are two small titles.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, MB, background, inside, need, sh, verdict, wait_for
from harness.bridge import host, v4
from harness.cases.connectors import SmallProvider, curl, start_gateway
from harness.consoles import Fetch, Get
from harness.logins import login_service

lab = SmallProvider(1, slowest="1Mbit", fastest="10Mbit", threads=1).found(3)
source = lab.title("game", 60 * MB)
extras = [lab.title(f"extra-{n}", MB).stem for n in range(2 if CONTROL else 3)]
sign = login_service(lab, "--platform red")
others = [host(f"other{n}", 201 + n) for n in range(2)]
for other in others:
    sh(f"bridge link set dev p-{other} mcast_flood off")
start_gateway(lab, host("home", 200), "--store store --log tidecast=info,tidecast_receiver=debug")
began = time.time()
fetch = Fetch("home", "game", sign("player", 30))
wait_for(lambda: fetch.status == 200, 10, "the response to begin")
gets = [Get(lab, other, "game", "--unicast-only --max-rate 1Mbit --wait") for other in others]
wait_for(lambda: all(it.writes for it in gets), 12, "the other places to be taken")
address = re.findall(r"connected to an edge edge=([\d.]+)", Path("gateway.log").read_text())[-1]
lab.stop(next(n for n in lab.edges if v4(n + 1) == address))
header = f"Authorization: Bearer {sign('player', 3600)}"
for name in extras:
    words = ["curl", "-sf", "--retry", 99, "-H", header, "-o", name, f"http://127.0.0.1:4480/{name}"]
    background([*inside("home"), *words], "extras.log")
time.sleep(max(1, began + 15 - time.time()))
answers = []
while 200 not in answers and time.time() < began + 30:
    answers.append(curl("home", "game", "-I", "-H", header)[1])
fetch.wait(began + 72 - time.time())
need(fetch.has_start_of(source), "the response has wrong bytes")
verdict(200 not in answers or fetch.is_cut, f"The renewals got {answers}, and the response is {fetch}.")
