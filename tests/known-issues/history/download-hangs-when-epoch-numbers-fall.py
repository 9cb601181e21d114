#!/usr/bin/env python3
"""A running download must outlast a restore after which the fleet's epochs have lower numbers.

1. Back up an edge and its archive. Start it with its clock an hour ahead (CONTROL=1: with the right time).
2. Begin a download on a channel. Once it holds as many keys as it can, restore the backup and set the clock right.

It must pass.
"""

import subprocess
from pathlib import Path

from moving_lib import CONTROL, last_line, main, need, until

RESTORED = ("fleet.archive", "host-0")


def case(lab):
    lab.init(1, "--slowest-line", "4Mbit")
    lab.bring_up(0)
    lab.publish("game", size=25_000_000)
    lab.back_up(*RESTORED)
    lab.stop()
    Path("offset").write_text("0" if CONTROL else "3600")
    config = Path("host-0/edge/edge.toml")
    config.write_text(f'wall_clock_offset_file = "{lab.root}/offset"\n' + config.read_text())
    lab.start(0)
    need(lab.is_ready(seconds=60), "the edge did not start")
    Path("token").write_text(lab.must("token", "--fleet", "fleet", "player", quiet=True).out)

    def epoch():
        return ((lab.status()["edges"][0]["report"] or {}).get("fleet") or {}).get("epoch") or 0

    first = until(epoch, 60)
    options = "--profile", "fleet/console.toml", "--token-file", "token", "--max-rate", "4Mbit"
    get = lab.spawn("get", *options, "game", "-o", "copy")
    need(until(lambda: epoch() >= first + 3, 90) and get.poll() is None, "the download ended too soon")
    lab.stop()
    lab.restore(*RESTORED)
    lab.start(0)
    need(CONTROL or 0 < until(epoch, 60) < first, "the numbers did not fall")
    try:
        result = lab.finish(get, quiet=True, timeout=120)
    except subprocess.TimeoutExpired:
        return True, "the download has not ended after 120 s"
    return result.code != 0 or Path("copy").read_bytes() != Path("game.bin").read_bytes(), last_line(result)


main(case)
