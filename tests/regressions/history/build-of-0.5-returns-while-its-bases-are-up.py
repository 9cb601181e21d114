"""A build that 0.5 has withdrawn can be published again after the upgrade, if all its bases are up.

1. On 0.5, with `game-1.0` live, publish `game-1.1` and `game-1.2` with `--hold`. Release them in turn.
2. Roll back, and withdraw `game-1.2`. Upgrade the edge.
3. Publish the folder of `game-1.2` again.

Expected (CHANGELOG): it comes back, as "the builds that it was patched from are up".
CONTROL=1 releases `game-1.1` before `game-1.2` is published.
With ALIKE=1 it does that too, but the builds differ only in one small file, so two patches have the same bytes.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.commands import last_line
from harness.lab import Lab

ALIKE = os.environ.get("ALIKE") == "1"


def case(lab):
    def publish(name):
        Path(name).mkdir()
        Path(name, "data").write_bytes(data[-1])
        Path(name, "version").write_text(name)
        data.append(data[-1] if ALIKE else os.urandom(20_000) + data[-1])
        lab.admin("publish", name, "--name", name, "--hold")

    def release(name):
        lab.admin("branch", "set", "live", name)

    def copies():
        return len(list(Path("host-0/data").rglob("data")))

    data, new = [os.urandom(200_000)], lab.program
    lab.program = os.environ["TIDECAST_0_5"]
    lab.init(1)
    lab.bring_up(0)
    publish("game-1.0")
    release("game-1.0")
    publish("game-1.1")
    if CONTROL or ALIKE:
        release("game-1.1")
    publish("game-1.2")
    release("game-1.1")
    release("game-1.2")
    lab.admin("branch", "back", "live")
    lab.admin("withdraw", "game-1.2")
    # The upgrade would keep any index that it still found.
    need(
        until(lambda: copies() <= sum(not it["withdrawn"] for it in lab.titles().values()), 60),
        "the edge frees nothing",
    )
    lab.stop(how=signal.SIGTERM)
    lab.program = new
    lab.bring_up(0)
    done = lab.run("publish", "--fleet", "fleet", "game-1.2", "--name", "game-1.2")
    need(done.code == 0 or "never changes its bytes" in done.text, last_line(done))
    return done.code != 0, last_line(done)


verdict(*case(Lab()))
