"""The profile lists IPv6 first, which brings 1 Mbit/s and no multicast. By that alone the title would take 130 s.

CONTROL=1: it lists IPv4 first.
"""

import re
from pathlib import Path

from harness import CONTROL, MB, verdict
from harness.bridge import v4, v6
from harness.homes import Home, SnoopingProvider

lab = SnoopingProvider(dual=True).found(1)
lab.title("patch", 16 * MB)
edges = [f"[{v6(1)}]:4433", f"{v4(1)}:4433"][:: -1 if CONTROL else 1]
Path("profile.toml").write_text(re.sub("edges = .*", f"edges = {edges}", Path("fleet/console.toml").read_text()))
home = Home(lab, 50, ipv6=True)
home.filter("ip6 daddr ff3e::/16 drop; oifname p-home ip6 nexthdr { udp, tcp } limit rate over 125 kbytes/second drop")
home.start("patch", "profile.toml")
verdict(not home.finishes(60), home.said()[-300:])
