"""A gateway sends a response's head, and then nothing for 30 s, while it waits for a new token.

1. A client reads the start of a title, so the gateway has that block and the fleet's word for the token.
2. The token expires, and the client asks for the whole title while that word is still fresh.

Expected: a byte or an error within 10 s (promise 3). With CONTROL=1 the token lasts.
"""

import contextlib
import socket
import time

from harness import CONTROL, MB, PROGRAM, background, need, sh, verdict, wait_for
from harness.cases.clients import start

lab = start()
lab.publish("pack", size=20 * MB, options="")
background([PROGRAM, "gateway", "--profile", "fleet/console.toml", "--store", "store"], "gateway.log")
wait_for(lambda: sh("curl -s -m 1 http://127.0.0.1:4480/", check=False), 15, "the gateway to start")
token = lab.token("player-2", "--valid-for", "1h" if CONTROL else "4s").strip()
expires = time.time() + 4
sh(f'curl -sf -o /dev/null -r 0-999 -H "Authorization: Bearer {token}" http://127.0.0.1:4480/pack')
time.sleep(max(0, expires + 1 - time.time()))

client, asked, answer = socket.create_connection(("127.0.0.1", 4480), timeout=60), time.time(), b""
client.sendall(f"GET /pack HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
with contextlib.suppress(ConnectionResetError):
    while not answer.partition(b"\r\n\r\n")[2] and (data := client.recv(65536)):
        answer += data
waited = time.time() - asked
need(answer, "there was no answer")
verdict(waited > 10, f"{answer.splitlines()[0].decode()}, and then a byte or the end after {waited:.1f} s")
