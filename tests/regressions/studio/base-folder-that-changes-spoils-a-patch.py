"""If a `--from` folder changes during `publish`, a patch that works for nobody is published for good.

Build 1 is withdrawn, so build 2 is published `--from` its folder. Once `publish` has hashed that folder, another job
copies the new build over it. A player then updates.

Expected: `publish` fails, or the update takes about what `publish` said.
With CONTROL=1 the folder does not change.
"""

import json
import re
import signal

from harness import CONTROL, MB, need, noise, sh, verdict
from harness.cases.studio import wait_until_read
from harness.commands import last_line
from harness.folders import get, install, up, write

up.start()
old = {"a.pak": noise("a", 40 * MB), "b.pak": noise("b", 20 * MB)}
write("previous", old)
write("out", {**old, "b.pak": noise("new", 20 * MB)})
up.admin("publish previous --name game-1", quiet=True)
install("game-1", "game", old, "--unicast-only")
up.admin("withdraw game-1")
job = up.spawn("publish --fleet fleet out --name game-2 --from previous --json")
# It reads the new folder twice and the old one once, and then makes the full title.
wait_until_read(job, 190 * MB)
job.send_signal(signal.SIGSTOP)
if not CONTROL:
    sh("cp -a out/. previous/")
job.send_signal(signal.SIGCONT)
done = up.finish(job, quiet=True)
if done.code:
    need(not CONTROL, done.text)
    verdict(False, last_line(done))
promised = json.loads(done.out)["patches"][0]["bytes"] or 60 * MB
code, words = get("game-2", "game", "--unicast-only")
number, unit = re.search(r"([\d.]+) (B|kB|MB) by unicast", words).groups()
took = float(number) * {"B": 1, "kB": 1e3, "MB": 1e6}[unit]
verdict(
    code or took > 2 * promised + MB,
    f"publish exited 0 with a patch of {promised} bytes, and the update took {took:.0f}",
)
