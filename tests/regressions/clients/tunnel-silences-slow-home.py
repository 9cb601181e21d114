"""Homes block UDP, and have 64 kbit/s with queues of 0.2 to 2 s. A block of 256 KiB takes them over 30 s, so they depend on
the edge's refusals, which wait in the tunnel behind the block's pieces. Those used to take over 10 s.
CONTROL=1 lets UDP through.
"""

import time

from harness import CONTROL, MB, give_up, sh, verdict
from harness.bridge import host
from harness.consoles import Get
from harness.provider import Provider

lab = Provider(slowest="10Mbit", fastest="50Mbit").found(1)
lab.title("game", 140 * MB)
homes = [host(f"home{n}", 200 + n) for n in range(24)]
for home, queue in zip(homes, ["200ms", "500ms", "1s", "2s"] * 6):
    sh(f"tc qdisc add dev p-{home} root stab overhead -14 tbf rate 64kbit burst 4kb latency {queue}")
if not CONTROL:
    lab.block_udp_upstream()
gets = [Get(lab, home, "game") for home in homes]
time.sleep(120)
if not all(it.events("connected to an edge") and it.process.poll() is None for it in gets):
    give_up("a console did not connect, or has ended")
silences = [round(it.silence(it.began), 1) for it in gets]
verdict(max(silences) > 10, f"the longest silences: {silences}")
