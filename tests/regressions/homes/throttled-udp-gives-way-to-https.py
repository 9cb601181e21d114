"""A home passes 1 Mbit/s of UDP and no multicast. By QUIC alone the title would take 130 s.

CONTROL=1: UDP is not throttled.
"""

from harness import CONTROL, MB, verdict
from harness.homes import Home, SnoopingProvider

lab = SnoopingProvider().found(1)
lab.title("patch", 16 * MB)
home = Home(lab, 50)
throttle = "" if CONTROL else "; oifname p-home meta l4proto udp limit rate over 125 kbytes/second drop"
home.filter(f"udp dport 4434 drop{throttle}")
home.start("patch")
verdict(not home.finishes(60), home.said()[-300:])
