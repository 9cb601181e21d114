"""A gateway closes a response only about 40 s after its token has expired, and is silent for most of that time.

1. A client reads a stored title of 60 MiB at 600 kB/s, with a token that lasts 10 s and is never renewed.

Expected: an expired token "cuts their responses short, within the lockout of 25 s from the commit or the expiry" (E8).
With CONTROL=1 the token lasts, and its console is revoked at that time.
"""

import contextlib
import socket
import threading
import time

from harness import CONTROL, MB, PROGRAM, background, need, sh, verdict, wait_for
from harness.cases.clients import start

lab = start()
lab.publish("pack", size=60 * MB, options="")
background([PROGRAM, "gateway", "--profile", "fleet/console.toml", "--store", "store"], "gateway.log")
wait_for(lambda: sh("curl -s -m 1 http://127.0.0.1:4480/", check=False), 15, "the gateway to start")
sh('curl -sf -o /dev/null -H "Authorization: Bearer $(cat token)" http://127.0.0.1:4480/pack')
token = lab.token("player-2", "--valid-for", "1h" if CONTROL else "10s").strip()
ends = time.time() + 10
if CONTROL:
    threading.Timer(10, lambda: lab.admin("revoke player-2", quiet=True)).start()
client = socket.socket()
client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
client.connect(("127.0.0.1", 4480))
client.sendall(f"GET /pack HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
client.settimeout(70)
length = 0
with contextlib.suppress(ConnectionResetError):
    while data := client.recv(65536):
        length, last = length + len(data), time.time()
        time.sleep(len(data) / 600e3)
need(MB < length < 60 * MB, f"the response had {length} bytes")
closed = time.time() - ends
verdict(
    closed > 30, f"its last byte came {last - ends:.0f} s after the token's end, and it was closed after {closed:.0f} s"
)
