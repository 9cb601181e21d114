"""Homes block UDP, and have 64 kbit/s with a queue of 0.1 or 1 s. A new console tries its relay before it knows how slow
its line is. Its tries used to hold up the edge's answers for over 10 s.
CONTROL=1 has no relay.
"""

import time

from harness import CONTROL, MB, give_up, sh, verdict
from harness.bridge import host
from harness.consoles import Get
from harness.provider import Provider

lab = Provider(slowest="10Mbit", fastest="50Mbit").found(1)
lab.title("game", 10 * MB)
if not CONTROL:
    lab.add_relay("relay", 130)
    lab.set_map()
    lab.start_relay("relay")
    lab.await_relay("relay")
homes = [host(f"home{n}", 200 + n) for n in range(12)]
for home, queue in zip(homes, ["100ms", "1s"] * 6):
    sh(f"tc qdisc add dev p-{home} root tbf rate 64kbit burst 4kb latency {queue}")
lab.block_udp_upstream()
gets = [Get(lab, home, "game") for home in homes]
time.sleep(16)
if not all(it.events("connected to an edge") and it.process.poll() is None for it in gets):
    give_up("a console did not connect, or has ended")
silences = [round(it.silence(it.began), 1) for it in gets]
verdict(max(silences) > 10, f"the longest silences: {silences}")
