"""0.6 is killed in an update with no patch. The fleet knows that game's product, and a launcher asks for another.

Expected: it is refused, as it is when the update was not begun (CONTROL=1).
"""

import itertools
import os
import subprocess
from pathlib import Path

from harness import CONTROL, MB, PROGRAM, need, noise, verdict
from harness.commands import last_line
from harness.folders import publish, up

GET = "get --profile fleet/console.toml --token-file token --unicast-only -o game"

up.program = os.environ["TIDECAST_0_6"]
up.start()
for version in "12":
    publish(f"hawk-{version}", {"hawk.pak": noise("hawk", MB), "main.pak": noise(version, MB)}, "--no-patches")
    up.admin(f"branch set hawk-live hawk-{version}")
for nth in itertools.count(1):
    up.must(f"{GET} hawk-1 --replace", quiet=True)
    if CONTROL:
        break
    kill = f"strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when={nth}"
    killed = subprocess.run(f"{kill} {up.program} {GET} hawk-live".split(), capture_output=True, check=False)
    need(killed.returncode, "no kill left a journal that binds")
    if not Path("game/main.pak").exists():
        break
up.stop()
up.program = PROGRAM
up.start()
publish("kestrel-1", {"kestrel.pak": noise("kestrel", MB)}, "--product", "kestrel")
# At first only the record's build has a product, and then the journal's too.
for given in ("hawk-1", "hawk-live"):
    up.admin(f"set-product hawk {given}")
    done = up.run(f"{GET} kestrel-1 --product kestrel")
is_gone = not Path("game/hawk.pak").exists()
verdict(is_gone, f"exit {done.code}, and hawk is {'gone' if is_gone else 'there'}: {last_line(done)}")
