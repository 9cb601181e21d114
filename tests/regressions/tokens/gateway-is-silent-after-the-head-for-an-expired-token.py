"""A gateway sends a response's head, and then nothing for 30 s, while it waits for a new token.

1. A client reads the start of a title, so the gateway has that block and the fleet's word for the token.
2. The token expires, and the client asks for the whole title while that word is still fresh.

Expected: a byte or an error within 10 s (promise 3). With CONTROL=1 the token lasts.
"""

import time

from harness import CONTROL, MB, sh, verdict
from harness.cases.clients import await_first_byte, start, start_gateway

lab = start()
lab.publish("pack", size=20 * MB, options="")
start_gateway()
token = lab.token("player-2", "--valid-for", "1h" if CONTROL else "4s").strip()
expires = time.time() + 4
sh(f'curl -sf -o /dev/null -r 0-999 -H "Authorization: Bearer {token}" http://127.0.0.1:4480/pack')
time.sleep(max(0, expires + 1 - time.time()))

status, waited = await_first_byte(token)
verdict(waited > 10, f"{status}, and then a byte or the end after {waited:.1f} s")
