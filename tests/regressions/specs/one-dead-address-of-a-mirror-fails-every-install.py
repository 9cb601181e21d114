"""A mirror's name has two addresses, and the machine at the first is off, so that it answers nothing.

The install should go on at the second address, as curl and browsers do. CONTROL=1 leaves the dead address out.
"""

import socket
import time
from pathlib import Path

from harness import CONTROL, noise, say, sh, verdict
from harness.cases.specs import Studio, is_same
from harness.folders import write

studio = Studio()
write("game-1", {"data.pak": noise(1, 3_000_000)})
studio.release("game-1")
studio.nginx(rules="listen 127.0.0.3:8443 ssl;")
addresses = ["127.0.0.3"] if CONTROL else ["127.0.0.2", "127.0.0.3"]
Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{it} cdn.example\n" for it in addresses))
Path("host.conf").write_text("multi on\n")
sh("mount --bind hosts /etc/hosts; [ ! -e /etc/host.conf ] || mount --bind host.conf /etc/host.conf")
sh("nft 'add table ip off; add chain ip off in { type filter hook input priority 0; }'")
sh("nft add rule ip off in ip daddr 127.0.0.2 drop")
say("the name has", [it[4][0] for it in socket.getaddrinfo("cdn.example", 8443, type=socket.SOCK_STREAM)])

began = time.time()
code, log = studio.get("live", "game", url="https://cdn.example:8443", seconds=75)
seen = f"get gave {code} after {time.time() - began:.0f} s: {' '.join(log.strip().splitlines()[-1:])}"
verdict(code != 0 or not is_same("game-1", "game"), seen)
