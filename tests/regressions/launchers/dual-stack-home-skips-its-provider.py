"""A provider's fleet and map are IPv4. Its homes have IPv6 too, and so has the host of the platform's address URL.

That URL answers with the IPv6 address, no profile fits, and every customer goes to the mirror at full speed, even one
whose ban is stored. CONTROL=1 gives the host's name no IPv6 address.
"""

import time
from pathlib import Path

from harness import CONTROL, MB, background, ended, need, noise, say, sh, verdict
from harness.bridge import host, v4, v6
from harness.folders import write
from harness.platform import ADDRESS_URL, Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1], f"{v4(200)}/29")
write("game-1", {"levels": noise(1, 5 * MB)})
platform.release("game-1", "live", fleet)
conf = Path("nginx.conf").read_text().replace("listen 443 ssl;", "listen 80; listen [::]:80;")
Path("login.conf").write_text(
    conf.replace("nginx.pid", "login.pid").replace("access_log requests short", "access_log off")
)
background(["nginx", "-p", platform.root, "-c", "login.conf", "-e", "stderr"], "login.log")
Path("hosts").write_text(f"{v4(99)} login.example\n" + ("" if CONTROL else f"{v6(99)} login.example\n"))
sh("mount --bind hosts /etc/hosts")  # Only in the script's own namespace.
home = host("home", 200, ipv6=True)
fleet.token_file("banned")
fleet.admin("revoke banned")
first = platform.get(home, "live", "first", (fleet, "banned"), options=f"--address-url {ADDRESS_URL}")
need(ended(first.process, 30) == 1 and "revoked" in first.log(), first.log())
time.sleep(2)
options = "--address-url http://login.example/address"
good, banned = (platform.get(home, "live", it, (fleet, it), options=options) for it in ("good", "banned"))
need(good.has_installed("game-1"), good.log())
has_it = banned.has_installed("game-1", 30)
say(good.log(), banned.log())
verdict(
    platform.sent_to(200), f"the mirror sent {platform.sent_to(200)} bytes; the revoked player has the game: {has_it}"
)
