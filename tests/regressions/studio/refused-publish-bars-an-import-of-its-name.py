"""After a refused `publish`, `import` says that the fleet has withdrawn a build that nobody published or withdrew.

A folder gains a file while its titles are sent, so `publish` refuses it. The studio exports the clean folder under the same
name, and that bundle is imported.

Expected: the import lists the build.
With CONTROL=1 the first command is killed instead.
"""

import signal
from pathlib import Path

from harness import CONTROL, MB, need, noise, until, verdict
from harness.folders import up, write

up.start()
write("build", {"a.pak": noise("a", 30 * MB)})
job = up.spawn("publish --fleet fleet build --name game-1")
need(until(lambda: list(Path("fleet").rglob("objects/*/*")), 60, 0.002), "nothing was sent")
job.send_signal(signal.SIGSTOP)
Path("build/late.txt").write_text("late")
job.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
need(up.finish(job).code != 0 and "game-1" not in up.titles(), "the publish was not refused")
Path("build/late.txt").unlink()
up.must("publish --export site build --name game-1", quiet=True)
result = up.run("import --fleet fleet site/private/bundles/game-1")
verdict(result.code, f"The import exited {result.code}: {result.text.strip()}")
