"""A gateway sends the head of a stored title whose first block has rotted, and then nothing, while its fleet is down.

Expected: a byte or an error within 10 s (promise 3). With CONTROL=1 nothing rots.
"""

import signal
from pathlib import Path

from harness import CONTROL, need, sh, verdict
from harness.cases.clients import await_first_byte, start, start_gateway

lab = start()
lab.publish("pack", size=2000, options="")
start_gateway()
token = Path("token").read_text().strip()
sh(f'curl -sf -o /dev/null -H "Authorization: Bearer {token}" http://127.0.0.1:4480/pack')
need(await_first_byte(token)[1] < 5, "the stored title does not come")
lab.edges[0].send_signal(signal.SIGSTOP)
if not CONTROL:
    sh("printf rot | dd of=$(ls store/*/object store/*/object.partial 2>/dev/null) conv=notrunc status=none")
status, waited = await_first_byte(token)
verdict(waited > 10, f"{status}, and then a byte or the end after {waited:.1f} s")
