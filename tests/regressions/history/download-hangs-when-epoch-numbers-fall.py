"""A running download must outlast a restore after which the fleet's epochs have lower numbers.

That takes clocks that are in doubt or set back. An edge of 0.5 never goes by its clock, so TIDECAST_0_5 stands for one.

1. Back up an edge and its archive, and restart the edge twice.
2. Begin a download on a channel. Once it holds as many keys as it can, restore the backup (CONTROL=1: only restart).
"""

import os
import subprocess
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.commands import last_line
from harness.lab import Lab

RESTORED = ("fleet.archive", "host-0")


def case(lab):
    def restart(*restored):
        lab.stop()
        lab.restore(*restored)
        lab.start(0, program=os.environ["TIDECAST_0_5"])
        need(lab.can_serve(60), "the edge did not start")

    new, lab.program = lab.program, os.environ["TIDECAST_0_5"]
    lab.init(1, "--slowest-line", "4Mbit")
    lab.program = new
    lab.install(0)
    restart()
    lab.publish("game", size=25_000_000)
    lab.back_up(*RESTORED)
    restart()
    restart()
    Path("token").write_text(lab.must("token", "--fleet", "fleet", "player", quiet=True).out)

    def epoch():
        return ((lab.status()["edges"][0]["report"] or {}).get("fleet") or {}).get("epoch") or 0

    first = until(epoch, 60)
    options = "--profile", "fleet/console.toml", "--token-file", "token", "--max-rate", "4Mbit"
    get = lab.spawn("get", *options, "game", "-o", "copy")
    need(until(lambda: epoch() >= first + 3, 90) and get.poll() is None, "the download ended too soon")
    restart(*() if CONTROL else RESTORED)
    need(CONTROL or 0 < until(epoch, 60) < first, "the numbers did not fall")
    try:
        result = lab.finish(get, quiet=True, timeout=120)
    except subprocess.TimeoutExpired:
        return True, "the download has not ended after 120 s"
    return result.code != 0 or Path("copy").read_bytes() != Path("game.bin").read_bytes(), last_line(result)


verdict(*case(Lab()))
