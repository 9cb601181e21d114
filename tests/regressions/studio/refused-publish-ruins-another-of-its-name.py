"""A `publish` that is refused withdraws the parts of another, sound `publish` of the same name, which then fails too.

1. A job publishes `game-1`, and is slow. It is run again on another machine, from a copy of the folder.
2. Both have sent parts when the first job's folder is cleaned, so the first is refused.

Expected: the second command, whose folder never changed, publishes the build.
With CONTROL=1 the first job is killed instead.
"""

import signal
from pathlib import Path

from harness import CONTROL, MB, need, noise, until, verdict
from harness.folders import differences, get, up, write

up.start()
tree = {"a.pak": noise("a", 30 * MB), "notes.txt": b"notes"}
jobs = []
for folder in "first", "second":
    write(folder, tree)
    jobs.append(up.spawn(f"publish --fleet fleet {folder} --name game-1"))
    if folder == "first":
        need(until(lambda: list(Path("fleet").rglob("objects/*/*")), 60, 0.002), "nothing was sent")
        jobs[0].send_signal(signal.SIGSTOP)
first, second = jobs


def has_packed():
    """Whether the second command has made its full title, and so is about to send it."""
    return int(Path(f"/proc/{second.pid}/io").read_text().split()[3]) > 29 * MB


need(until(has_packed, 60, 0.002), "the second command made no title")
second.send_signal(signal.SIGSTOP)
need("game-1" not in up.titles(), "a command was stopped too late")
Path("first/notes.txt").unlink()
first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
need(up.finish(first).code != 0, "the first command was not refused")
second.send_signal(signal.SIGCONT)
code = up.finish(second).code
installs = get("game-1", "game", "--unicast-only", "--timeout", "5s")[0] == 0 and not differences("game", tree)
if code:
    up.run("publish --fleet fleet second --name game-1")
verdict(
    code or not installs, f"The sound publish exited {code}, and a player {'can' if installs else 'cannot'} install it."
)
