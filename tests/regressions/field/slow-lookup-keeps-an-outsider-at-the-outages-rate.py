"""A player is no provider's customer, and can't reach its edges. The first of their two name servers is down, so each
lookup takes the resolver's usual 5 s. The launcher's URL for its address works, as curl shows.

Expected: the launcher learns its address, and installs 20 MB from the mirror at full speed, within 75 s. CONTROL=1
lists the sound name server first.
"""

import socket
import threading
from pathlib import Path

from harness import CONTROL, MB, need, sh, verdict
from harness.cases.field import Studio, is_same, name_mirror, nginx, said


def name_server(listener):
    while True:
        query, client = listener.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        record = bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001") if question[-4:-2] == b"\0\1" else b""
        counts = bytes([0, 1, 0, bool(record), 0, 0, 0, 0])
        listener.sendto(query[:2] + b"\x81\x80" + counts + question + record, client)


studio = Studio()
studio.release("game-1", 20 * MB)
sound, down = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
sound.bind(("127.0.0.53", 53))
down.bind(("127.0.0.54", 53))
threading.Thread(target=name_server, args=[sound], daemon=True).start()
name_mirror()
Path("resolv.conf").write_text("".join(f"nameserver 127.0.0.{n}\n" for n in ([53, 54] if CONTROL else [54, 53])))
sh("mount --bind resolv.conf /etc/resolv.conf")
nginx("server { listen 127.0.0.1:8443 ssl; location = /address { return 200 203.0.113.7; } }")
address_url = "https://mirror.test:8443/address"
need(sh(f"curl -sS --cacert ca.pem {address_url}") == "203.0.113.7", "curl got no address")
studio.must("init --dir fleet --backbone 1Gbit --fastest-line 100Mbit 127.0.0.10", quiet=True)
Path("east.toml").write_text(studio.admin("network profile --prefix 198.51.100.0/24", quiet=True).out)
Path("east.token").write_text(studio.token("player"))
code = studio.get("copy", f"--wait --profile east.toml --token-file east.token --address-url {address_url}", 75)
verdict(
    not is_same("game-1", "copy"), f"get exited {code}: {[it for it in said('copy', 999).split(' | ') if 'Now' in it]}"
)
