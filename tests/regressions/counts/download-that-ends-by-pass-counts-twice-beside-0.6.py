"""A download that ends by its pass is counted twice, while one edge still runs 0.6.

1. Upgrade two edges of three, and have four consoles at a relay go on with only their passes.
2. Lose the answers to their last reports (CONTROL=1: don't).

Expected: `status` counts four downloads.
"""

import os
import signal
import time

from harness import CONTROL, PROGRAM, need, sh, verdict, wait_for
from harness.bridge import host, v4
from harness.consoles import Get
from harness.counting import counts
from harness.provider import Provider

lab = Provider(slowest="1Mbit", fastest="50Mbit")
lab.program = os.environ["TIDECAST_0_6"]
lab.found(3)
lab.title("game", 5 << 20)
lab.program = PROGRAM
for n in [0, 1]:
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n)
    need(lab.is_ready(seconds=60), "not ready")
lab.add_relay("relay", 130)
lab.set_map()
lab.start_relay("relay")
lab.await_relay("relay")
N = 4
for n in range(N):
    host(f"h{n}", 200 + n)
sh(
    "nft",
    f"table inet old {{ chain in {{ type filter hook input priority 0; ip saddr {v4(200)}-{v4(210)} drop; }}; }}",
    on="edge2",
)
before = counts(lab)
cs = [Get(lab, f"h{n}", "game", "--wait --unicast-only --max-rate 1Mbit") for n in range(N)]
wait_for(lambda: (lab.relay_status("relay").get("state") or {}).get("consoles") == N, 25, "consoles at the relay")
time.sleep(2)
lab.drop_at_edges(f"meta l4proto udp @th,64,72 0xc01a1a1a1a0000703f accept; ip saddr {v4(200)}-{v4(210)} drop;")
wait_for(lambda: max(it.percent() for it in cs) >= 85, 90, "most of the title")
if not CONTROL:
    for n in range(N):  # 'Answers' of under 120 bytes are those to a last report; tickets still pass.
        sh(
            "nft",
            "table inet w { chain in { type filter hook input priority 0; meta l4proto udp @th,64,72 0xc01a1a1a1a00007021 udp length < 120 drop; }; }",
            on=f"h{n}",
        )
wait_for(lambda: all(it.ended for it in cs), 90, "the end")
time.sleep(15)
got = counts(lab)
verdict(got[0] - before[0] != N, f"{N} downloads finished, and status counts {got}")
