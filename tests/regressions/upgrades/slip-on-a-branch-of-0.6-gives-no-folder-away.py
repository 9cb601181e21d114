"""Under 0.6, kestrel's branch was set to a build of hawk by a slip, and rolled back. Hawk is then given its product.

Expected: kestrel's launcher can't delete hawk, and kestrel's branch can move on. CONTROL=1 leaves out the slip.
"""

import os

from harness import CONTROL, MB, PROGRAM, noise, verdict
from harness.commands import last_line
from harness.folders import differences, publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only -o game"
GAMES = {game: {f"{game}.pak": noise(game, MB)} for game in ("hawk", "kestrel")}

up.program = os.environ["TIDECAST_0_6"]
up.start()
for game, tree in GAMES.items():
    publish(f"{game}-1", tree)
    up.admin(f"branch set {game}-live {game}-1")
if not CONTROL:
    up.admin("branch set kestrel-live hawk-1")
    up.admin("branch back kestrel-live")
up.stop()
up.program = PROGRAM
up.start()
publish("kestrel-2", {"kestrel.pak": b"2"}, "--product", "kestrel", "--hold")
up.admin("set-product hawk hawk-live")
up.must(f"{GET} hawk-live --product hawk")
wrong = []
done = up.run(f"{GET} kestrel-live --product kestrel")
if differences("game", GAMES["hawk"]):
    wrong.append(f"hawk was deleted with exit {done.code}")
if (done := up.run("branch set --fleet fleet kestrel-live kestrel-2")).code:
    wrong.append(last_line(done))
verdict(wrong, "; ".join(wrong) or "the games stayed apart")
