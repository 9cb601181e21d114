#!/usr/bin/env python3
"""After a restart, a gateway answers 503 for ever for a title that it has whole, if its client retries less often than every 40 s.

1. A gateway stores a title on a disk that takes 45 s to read it, as a hard disk does for 7 GB. It is restarted.
2. A client asks for the title, and gets 503 while it is being checked. It asks again 60 s later, and 60 s after that.

Expected: a later try is served, as the manual says that after such a 503 "the gateway goes on getting that byte".
With CONTROL=1 the client asks every 20 s. It needs bindfs.
"""

import os
import time

from connectors_lib import CONTROL, MOUNTS, Fetch, enter_home, fleet, gateway, give_up, publish, say, sh, until, verdict

fleet(1)
enter_home()
data = publish("game", 45 << 20)
os.makedirs("disk")
os.makedirs("slow")
first = gateway(store="disk/store")
if not Fetch("game").wait(60).is_good():
    give_up("the first download failed")
time.sleep(2)
first.terminate()
first.wait()
sh("bindfs --read-rate=1M disk slow")
MOUNTS.append(os.path.abspath("slow"))
gateway(store="slow/store")
began = time.time()
for at in range(0, 121, 20 if CONTROL else 60):
    time.sleep(max(0, began + at - time.time()))
    answer = Fetch("game")
    until(lambda: answer.body or answer.ended, 15)
    answer.stopped = True
    say(answer, "Retry-After:", answer.headers.get("Retry-After"))
    if answer.status == 200 and answer.body and answer.is_right(data):
        verdict(False, f"The title was served after {at} s.")
verdict(True, "The stored title still got 503 after 120 s, though the disk reads it in 45 s.")
