"""A repeater that sends copies of old packets in place of new ones holds a download almost still, though the edge is in reach.

1. A home with no multicast and a clean line downloads through a repeater, at 10 Mbit/s. That would take 38 s.
2. After 5 s, a proxy in front of the repeater begins to pass one new packet of each layer every 9 s, and a copy of it for each of the rest.

Expected: the console finishes by unicast, within 60 s. With CONTROL=1 the proxy drops the same packets, but sends no copies.
"""

import time

from harness import CONTROL, until, verdict, wait_for
from harness.bridge import host, v4, without_multicast
from harness.consoles import Get
from harness.provider import Front, Provider

lab = Provider(slowest="5Mbit", fastest="10Mbit").found(1)
lab.set_map(more=f'repeaters = ["{v4(130)}:2268"]')
source = lab.title("game", 40 << 20)
front, kept = Front(lab, host("repeater", 130), v4(130)), {}
get = Get(lab, without_multicast(host("home", 200)), "game", "--wait")
wait_for(lambda: "provider's repeater" in get.log(), 15, "the console to use the repeater")
time.sleep(5)


def down(datagram, to):
    first = kept.setdefault((datagram[18:22], time.time() // 9), datagram) if len(datagram) > 1000 else datagram
    if first is datagram or not CONTROL:
        front.socket.sendto(first, to)


front.down, before, began = down, get.percent(), time.time()
if not until(lambda: get.ended, 60):
    verdict(True, f"In 60 s the download went from {before}% to {get.percent()}%.")
verdict(
    get.process.poll() or source.read_bytes() != get.path.read_bytes(),
    f"The download ended {get.ended - began:.0f} s after the fault began.",
)
