"""After an IGMPv2 query, the router ignores the home's joins and leaves. The line then slows. The console must keep
the layers that still fill its line, and name the cause.

CONTROL=1: the router understands IGMPv2, so the console must go on following its line.
"""

import sys
import time

from harness import CONTROL, MB, need, sh, verdict, wait_for
from harness.homes import Home, SnoopingProvider

QUERY = """import socket
querier = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_IGMP)
querier.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([0x94, 4, 0, 0]))
querier.sendto(bytes([0x11, 100, 0xEE, 0x9B, 0, 0, 0, 0]), ("224.0.0.1", 0))"""

lab = SnoopingProvider(slowest="8Mbit").found(1)
lab.title("patch", 48 * MB)
home = Home(lab, 30)
# The home's own machine stands in for the switch, whose query stays in the home.
ignored = "0x11" if CONTROL else "{ 0x11, 0x16, 0x17 }"
sh("nft", f"table bridge old {{ chain in {{ type filter hook prerouting priority 0; igmp type {ignored} drop; }}; }}")
home.start("patch")
wait_for(lambda: "Steady" in home.said(), 20, "the console to find its line")
sh(sys.executable, "-c", QUERY, on=home.name)
time.sleep(3)
home.set_rate(15)
need(home.finishes(100), "the download did not end")
before, _, after = home.said().partition("Fallback(Stuck)")
need(after, "the console did not notice the query")
has_cut = "Drain" in after
verdict(has_cut != CONTROL or not (CONTROL or "IGMPv2" in after), after[-600:])
