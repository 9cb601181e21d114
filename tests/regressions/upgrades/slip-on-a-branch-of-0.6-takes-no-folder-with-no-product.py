"""Under 0.6, kestrel's branch was set to a build of hawk by a slip, and rolled back. No build has a product.

Expected: that branch can't take a folder that hawk's own installed, with or without a launcher's word. A player whom
the slip gave hawk gets kestrel again. CONTROL=1 leaves out the slip.
"""

import os
from pathlib import Path

from harness import CONTROL, MB, PROGRAM, noise, verdict
from harness.commands import last_line
from harness.folders import differences, publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only"
GAMES = {game: {f"{game}.pak": noise(game, MB)} for game in ("hawk", "kestrel")}

up.program = os.environ["TIDECAST_0_6"]
up.start()
for game, tree in GAMES.items():
    publish(f"{game}-1", tree)
    up.admin(f"branch set {game}-live {game}-1")
up.must(f"{GET} hawk-live -o game")
if not CONTROL:
    up.admin("branch set kestrel-live hawk-1")
up.must(f"{GET} kestrel-live -o unlucky")
if not CONTROL:
    up.admin("branch back kestrel-live")
up.stop()
up.program = PROGRAM
up.start()
wrong = []
for options in "", "--product kestrel":
    done = up.run(f"{GET} kestrel-live -o game {options}")
    if differences("game", GAMES["hawk"]) or "set-product" not in done.text:
        wrong.append(f"with {options!r} it was not refused: {last_line(done)}")
done = up.run(f"{GET} kestrel-live -o unlucky")
if differences("unlucky", GAMES["kestrel"]) or Path("unlucky/hawk.pak").exists():
    wrong.append(f"the branch's own player was not rolled back: {last_line(done)}")
verdict(wrong, "; ".join(wrong) or "the games stayed apart")
