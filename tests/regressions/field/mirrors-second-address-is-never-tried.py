"""A mirror's name has two IPv4 addresses. The first is of a server that is down and answers nothing, and the second
serves the export. curl fetches from that name.

Expected: `get` installs the game. CONTROL=1 has the first address refuse connections.
"""

import socket

from harness import CONTROL, MB, need, sh, verdict
from harness.cases.field import URL, Studio, is_same, name_mirror, nginx, said

studio = Studio()
studio.release("game-1", 2 * MB)
name_mirror("127.0.0.2", "127.0.0.3")
first, second = [it[4][0] for it in socket.getaddrinfo("mirror.test", 8443, type=socket.SOCK_STREAM)]
nginx(f"server {{ listen {second}:8443 ssl; }}", (second, 8443))
if not CONTROL:
    sh(f"nft 'table ip down {{ chain in {{ type filter hook input priority 0; ip daddr {first} drop; }}; }}'")
marker = sh(f"curl -sS --connect-timeout 6 --cacert ca.pem {URL}/tidecast-mirror")
need(marker.startswith("tidecast mirror"), "curl did not reach the second address")
code = studio.get("copy", "--timeout 60s", 75)
verdict(not is_same("game-1", "copy"), f"get exited {code}: {said('copy')}")
