"""After a restart, a gateway answers 503 for ever for a title that it has whole, if its client retries less often than every 40 s.

1. A gateway stores a title on a disk that takes 45 s to read it, as a hard disk does for 7 GB. It is restarted.
2. A client asks for the title, and gets 503 while it is being checked. It asks again 60 s later, and 60 s after that.

Expected: a later try is served, as the manual says that after such a 503 "the gateway goes on getting that byte".
With CONTROL=1 the client asks every 20 s. It needs bindfs.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, give_up, say, sh, until, verdict
from harness.bridge import host
from harness.consoles import Fetch, start_gateway
from harness.provider import Provider

lab = Provider().found(1)
sh(f"tc qdisc add dev p-{host('home', 200)} root tbf rate 100mbit burst 64kb latency 50ms")
source = lab.title("game", 45 << 20)
Path("token").write_text(lab.token("home"))
os.makedirs("disk")
os.makedirs("slow")
first = start_gateway(lab, "home", "--token-file token --store disk/store")
if not Fetch("home", "game").wait(60).has_all_of(source):
    give_up("the first download failed")
time.sleep(2)
first.terminate()
first.wait()
sh("bindfs --read-rate=1M disk slow")
start_gateway(lab, "home", "--token-file token --store slow/store")
began = time.time()
for at in range(0, 121, 20 if CONTROL else 60):
    time.sleep(max(0, began + at - time.time()))
    answer = Fetch("home", "game")
    until(lambda: answer.body or answer.ended, 15)
    answer.stopped = True
    say(answer, "Retry-After:", answer.headers.get("Retry-After"))
    if answer.body and answer.has_start_of(source):
        verdict(False, f"The title was served after {at} s.")
verdict(True, "The stored title still got 503 after 120 s, though the disk reads it in 45 s.")
