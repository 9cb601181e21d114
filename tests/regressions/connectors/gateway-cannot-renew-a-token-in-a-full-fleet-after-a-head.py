"""A gateway whose download goes on by its key pass can't take a renewal, if the client's first token started no download.

1. A launcher gets a fresh token for each request. It sends HEAD with its first, and GET with its second, which lasts 30 s.
2. Slow homes take all other places of three edges, and the gateway's edge is killed. Its channels go on by its pass.
3. The launcher renews its token in time, by HEAD requests with a third.

Expected: the renewal is taken, and the response goes on past the second token's end. With CONTROL=1 the first HEAD is left out.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, MB, need, sh, verdict, wait_for
from harness.bridge import host, v4
from harness.cases.connectors import SmallProvider, curl, start_gateway
from harness.consoles import Fetch, Get
from harness.logins import login_service


def head(token):
    return curl("home", "game", "-I", "-H", f"Authorization: Bearer {token}")[1]


lab = SmallProvider(1, slowest="1Mbit", fastest="10Mbit", threads=1).found(3)
source = lab.title("game", 60 * MB)
sign = login_service(lab, "--platform red")
others = [host(f"other{n}", 201 + n) for n in range(2)]
for other in others:
    sh(f"bridge link set dev p-{other} mcast_flood off")
start_gateway(lab, host("home", 200), "--store store --log tidecast=info,tidecast_receiver=debug")
if not CONTROL:
    need(head(sign("player", 29)) == 200, "the first HEAD failed")
began = time.time()
fetch = Fetch("home", "game", sign("player", 30))
wait_for(lambda: fetch.status == 200, 10, "the response to begin")
gets = [Get(lab, other, "game", "--unicast-only --max-rate 1Mbit --wait") for other in others]
wait_for(lambda: all(it.writes for it in gets), 12, "the other places to be taken")
address = re.findall(r"connected to an edge edge=([\d.]+)", Path("gateway.log").read_text())[-1]
lab.stop(next(n for n in lab.edges if v4(n + 1) == address))
time.sleep(began + 15 - time.time())
renewal, answers = sign("player", 3600), []
while 200 not in answers and time.time() < began + 30:
    answers.append(head(renewal))
fetch.wait(began + 72 - time.time())
need(fetch.has_start_of(source), "the response has wrong bytes")
verdict(200 not in answers or fetch.is_cut, f"The renewals got {answers}, and the response is {fetch}.")
