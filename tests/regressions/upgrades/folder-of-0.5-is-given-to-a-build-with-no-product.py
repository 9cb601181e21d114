"""Of two older games, only hawk has been given its product. Kestrel's launcher is pointed at hawk's folder of 0.5.

Expected: it is refused, since the fleet knows the old build to be of another product. CONTROL=1 gives both theirs.
"""

import os

from harness import CONTROL, MB, PROGRAM, noise, verdict
from harness.commands import Commands, last_line
from harness.folders import differences, publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only -o game"
GAMES = {game: {f"{game}.pak": noise(game, MB)} for game in ("hawk", "kestrel")}

up.program = os.environ["TIDECAST_0_6"]
up.start()
for game, tree in GAMES.items():
    publish(f"{game}-1", tree)
    up.admin(f"branch set {game}-live {game}-1")
Commands(os.environ["TIDECAST_0_5"]).must(f"{GET} hawk-live")
up.stop()
up.program = PROGRAM
up.start()
publish("other-1", {"other": b"1"}, "--product", "other")
up.admin("set-product hawk hawk-live")
if CONTROL:
    up.admin("set-product kestrel kestrel-live")
done = up.run(f"{GET} kestrel-live --product kestrel")
gone = differences("game", GAMES["hawk"])
verdict(gone, f"exit {done.code}, and {gone} of hawk are gone: {last_line(done)}")
