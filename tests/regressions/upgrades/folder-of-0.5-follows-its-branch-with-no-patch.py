"""Version 0.5 has installed a game's first build by its branch. After the upgrade, the branch moves to a new build.

Expected: the player goes on, since the branch has named the old build. With CONTROL=1, 0.6 has installed it.
"""

import os

from harness import CONTROL, MB, PROGRAM, noise, verdict
from harness.commands import Commands, last_line
from harness.folders import publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only -o game live"

up.program = os.environ["TIDECAST_0_6"]
up.start()
publish("kestrel-1", {"engine": noise("engine", MB), "version": b"1"})
up.admin("branch set live kestrel-1")
Commands(os.environ["TIDECAST_0_6" if CONTROL else "TIDECAST_0_5"]).must(GET)
up.stop()
up.program = PROGRAM
up.start()
publish("kestrel-2", {"engine": noise("engine", MB), "version": b"2"}, "--product", "kestrel")
up.admin("branch set live kestrel-2")
up.admin("set-product kestrel live")
done = up.run(GET)
verdict(done.code, f"exit {done.code}: {last_line(done)}")
