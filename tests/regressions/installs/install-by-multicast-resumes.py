"""A first install is unpacked from a channel as it arrives, whether its title has long runs or those of 0.6 (TIDECAST_0_6).

Expected:

- An install that is killed twice goes on from what it has, stores no title, and leaves only the game and its record.
- One that 0.6 began to store goes on too.
"""

import os
import re
import signal
from pathlib import Path

from harness import MB, PROGRAM, bug, fine, need, noise, until
from harness.folders import differences, end, publish, start_get, up

OLD = os.environ["TIDECAST_0_6"]
PACK = 100 * MB


def game(name):
    return {"main.pak": noise(name, PACK), **{f"small/{it}": noise(f"{name}{it}", 3000) for it in range(200)}}


def work_files(folder):
    """The room that each takes, by its name."""
    try:
        return {it.name: it.stat().st_blocks * 512 for it in Path(folder, ".tidecast").glob("*/*")}
    except FileNotFoundError:
        return {}


def stop_at(name, folder, share, how):
    process = start_get(name, folder, "--max-rate", "70Mbit")
    need(until(lambda: sum(work_files(folder).values()) > share * PACK, 90, 0.02), "too little has arrived")
    process.send_signal(how)
    need(end(process)[0] != 0, "it had finished")


def finish(name, folder):
    code, words = end(start_get(name, folder))
    if code or differences(folder, game(name)) or os.listdir(f"{folder}/.tidecast") != ["installed"]:
        bug(f"{folder} is not just the game: {words}")
    units = {"B": 1, "kB": 1000, "MB": 1_000_000}
    found = re.search(r"([\d.]+) (\w+) came by multicast and ([\d.]+) (\w+) by unicast", words)
    if sum(float(found[at]) * units[found[at + 1]] for at in (1, 3)) > 0.9 * PACK:
        bug(f"{folder} began again: {words}")


up.program = OLD
up.start()
publish("strided", game("strided"))
stop_at("strided", "begun-by-0.6", 0.6, signal.SIGINT)
up.stop()
up.program = PROGRAM
up.start()
need(until(lambda: up.status()["format"] > 1, 30), "the format has not risen")
publish("in-runs", game("in-runs"), "--product", "kestrel")
finish("strided", "begun-by-0.6")
for name in "strided", "in-runs":
    for share in 0.3, 0.6:
        stop_at(name, name, share, signal.SIGKILL)
        stored = [it for it in work_files(name) if it.startswith("title-") and "unpacking" not in it]
        if stored:
            bug(f"the title is stored, as {stored}")
    finish(name, name)
fine("each install went on from what it had")
