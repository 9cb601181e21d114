"""`branch back` to a build that the edges have lost exits 0 with no warning, and the branch then serves nobody.

The edge loses its titles, and the studio publishes its present build again. Later it rolls the branch back.

Expected: the command fails or warns, as it does for a build that is withdrawn or put off.
With CONTROL=1 both builds are published again.
"""

import shutil

from harness import CONTROL, need, until, verdict
from harness.commands import last_line
from harness.folders import small_game
from harness.lab import Lab

lab = Lab()
lab.init(1)
lab.bring_up(0)
for version in ("1", "2"):
    lab.admin("publish", small_game(version), "--name", f"game-{version}", quiet=True)
    lab.admin(f"branch set live game-{version}")
lab.stop()
shutil.rmtree("host-0/data/objects")
lab.start(0)
need(lab.can_serve(30) and until(lambda: all(it["lost"] for it in lab.titles().values()), 30), "nothing is lost")
for version in ("1", "2") if CONTROL else ("2",):
    lab.admin(f"publish {version} --name game-{version}", quiet=True)
lab.admin("get live -o before --unicast-only")
back = lab.run("branch back --fleet fleet live")
after = lab.run("get --fleet fleet live -o after --unicast-only --timeout 10s")
is_silent = back.code == 0 and back.text == back.out
verdict(
    is_silent and after.code, f"it exited {back.code} with {back.text.strip()!r}, and a player gets: {last_line(after)}"
)
