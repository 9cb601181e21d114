"""A command that calls a release off does not say that it came too late, and that players have the build.

A preload is to be released by a branch's move, and six players wait for it. The leader dies 0.4 s before the move, and
the studio sets the branch to its present build 0.3 s before it.

Expected: no player gets the new build, or else the command fails or warns that it came too late.
With CONTROL=1 no edge dies.
"""

import time

from harness import CONTROL, background, ended, need, say, verdict
from harness.commands import date
from harness.folders import small_game
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("publish", small_game("old"), "--name", "old", quiet=True)
lab.admin("publish", small_game("new"), "--name", "new", "--preload", quiet=True)
lab.admin("branch set live old")
moment = int(time.time()) + 9
lab.admin(f"branch set live new --release-at {date(moment)}")
line = "get --fleet fleet new --wait --unicast-only"
players = [
    background([lab.program, *line.split(), "--console", f"p{n}", "-o", f"game-{n}"], f"p{n}.log") for n in range(6)
]
status = lab.status()
leader = status.get("leader") if status.get("leader") is not None else status["edges"][0]["report"]["fleet"]["leader"]
need(time.time() < moment - 2, "the set-up was too slow")
time.sleep(moment - 0.4 - time.time())
if not CONTROL:
    lab.stop(leader)
time.sleep(max(0, moment - 0.3 - time.time()))
done = lab.run("branch set --fleet fleet live old")
say(f"The command returned {time.time() - moment:+.1f} s from the move's time")
time.sleep(3)
got = sum(ended(it, 0) == 0 for it in players)
lab.admin("list")
verdict(
    got and done.code == 0 and done.text == done.out,
    f"the command exited {done.code} with {done.text.strip()!r}, and {got} players have the build",
)
