"""A `publish` that the fleet refuses has already listed its titles, and `withdraw` does not free them all.

Build 1 is out. The folder of build 2 gains a file while its titles are sent, so `publish` refuses it. The studio then
withdraws that name.

Expected: the edges then keep only what they had before.
With CONTROL=1 the file comes before any title is sent.
"""

import signal
from pathlib import Path

from harness import CONTROL, MB, need, noise, until, verdict
from harness.cases.studio import wait_until_read
from harness.folders import up, write

up.start()
write("1", {"a.pak": noise("a", 30 * MB)})
write("2", {"a.pak": noise("b", 30 * MB)})
up.admin("publish 1 --name game-1", quiet=True)
before = set(up.titles())
job = up.spawn("publish --fleet fleet 2 --name game-2")
if CONTROL:
    wait_until_read(job, 5 * MB)
else:
    need(until(lambda: len(list(Path("fleet").rglob("objects/*/*"))) > 2, 60, 0.002), "nothing was sent")
job.send_signal(signal.SIGSTOP)
Path("2/late.txt").write_text("late")
job.send_signal(signal.SIGCONT)
need(up.finish(job).code == 1, "the publish was not refused")
up.run("withdraw --fleet fleet game-2")
up.admin("list")
left = {name: it["bytes"] for name, it in up.titles().items() if name not in before and not it["withdrawn"]}
verdict(left, f"after the refusal and the withdrawal, the edges keep {left}")
