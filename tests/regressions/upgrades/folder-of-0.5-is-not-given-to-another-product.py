"""Version 0.5 has installed a game's first build. The fleet knows its product, and a launcher asks for another.

Expected: it is refused, and the game stays. With CONTROL=1, 0.6 has installed it.
"""

import os

from harness import CONTROL, MB, PROGRAM, noise, verdict
from harness.commands import Commands, last_line
from harness.folders import differences, publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only -o game"
HAWK = {"hawk.pak": noise("hawk", MB)}

up.program = os.environ["TIDECAST_0_6"]
up.start()
publish("hawk-1", HAWK)
up.admin("branch set hawk-live hawk-1")
Commands(os.environ["TIDECAST_0_6" if CONTROL else "TIDECAST_0_5"]).must(f"{GET} hawk-live")
up.stop()
up.program = PROGRAM
up.start()
publish("kestrel-1", {"kestrel.pak": noise("kestrel", MB)}, "--product", "kestrel")
up.admin("set-product hawk hawk-live")
done = up.run(f"{GET} kestrel-1 --product kestrel")
gone = differences("game", HAWK)
verdict(gone, f"exit {done.code}, and {gone} of hawk are gone: {last_line(done)}")
