"""A fleet of 0.6 (TIDECAST_0_6) is upgraded. One folder is published during that, and again after it in long runs.

Expected:

- An upgraded edge keeps to runs of one span until the whole fleet has the new format.
- Consoles of both versions get such titles by multicast, and a download that 0.6 began goes on from its rows.
- A new console gets the last build by multicast. A console of 0.6 is offered no channel of it, and finishes by unicast.
- The edge keeps precoded rows for each layout, and frees those of a title that is withdrawn.
"""

import os
import re
import signal
from pathlib import Path

from harness import MB, PROGRAM, bug, fine, need, sh, until
from harness.bridge import host
from harness.commands import Commands, last_line
from harness.provider import Provider

OLD = os.environ["TIDECAST_0_6"]
SIZE = 60 * MB
lab, old = Provider(slowest="50Mbit", fastest="100Mbit", threads=1), Commands(OLD)


def expect(holds, otherwise):
    if not holds:
        bug(otherwise)


def begin(commands, name, copy):
    Path(f"{copy}.token").write_text(old.token(copy))
    return commands.spawn(f"get {name} -o {copy} --profile fleet/console.toml --token-file {copy}.token", on="home")


def shares(commands, name, copy):
    """The shares of the title that came by multicast and by unicast."""
    result = lab.finish(begin(commands, name, copy), quiet=True)
    got = Path(copy) if name == "file" else Path(copy, "main.pak")
    expect(result.code == 0 and got.read_bytes() == Path("file.bin").read_bytes(), last_line(result))
    sh("rm", "-r", copy)
    found = re.search(r"([\d.]+) (\w+) came by multicast and ([\d.]+) (\w+) by unicast", result.text)
    units = {"B": 1, "kB": 1000, "MB": 1_000_000}
    return [float(found[at]) * units[found[at + 1]] / SIZE for at in (1, 3)]


def in_long_runs():
    return list(Path("host-0/data").rglob("precoded-1-runs-*"))


def precoded():
    """How many sets of rows the edge has of the part."""
    return len(list(part.parent.glob("precoded-*")))


def upgrade(n):
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n, program=PROGRAM)
    need(lab.is_ready(), f"the fleet is not ready once edge {n} is upgraded")


def publish(name):
    lab.admin(f"publish game --name {name} --no-patches", quiet=True)


lab.program = OLD
lab.found(3)
host("home", 200)
lab.title("file", SIZE)
sh("install", "-D", "-m644", "file.bin", "game/main.pak")
begun, rows = begin(old, "file", "resumed"), Path("resumed.partial-rows")
need(until(lambda: rows.exists() and rows.stat().st_blocks * 512 > SIZE / 3, 60, 0.02), "0.6 kept no rows")
begun.send_signal(signal.SIGINT)
need(lab.finish(begun, quiet=True).code != 0, "0.6 finished before it was stopped")

lab.program = PROGRAM
upgrade(0)
upgrade(1)
publish("meanwhile")
expect(not in_long_runs(), "a title has long runs before the format has risen")
upgrade(2)
need(until(lambda: lab.status()["format"] == 2, 20), "the format has not risen")
publish("new")
expect(until(in_long_runs, 20), "the new build has no long runs")
[part] = in_long_runs()
expect(until(lambda: precoded() == 2, 20), "the two builds don't each have rows of one copy")

expect(sum(shares(lab, "file", "resumed")) < 0.9, "the rows that 0.6 had kept were of no use")
for commands, name in (old, "file"), (old, "meanwhile"), (lab, "meanwhile"), (lab, "new"):
    by_multicast, by_unicast = shares(commands, name, "copy")
    expect(by_multicast > 0.25 and by_multicast + by_unicast < 1.5, f"{name}: {by_multicast=}, {by_unicast=}")
expect(shares(old, "new", "copy")[0] == 0, "a console of 0.6 got long runs on a channel")

lab.admin("withdraw meanwhile")
expect(until(lambda: precoded() == 1, 30) and part.exists(), "the withdrawn build's rows were not the ones to go")
expect(shares(lab, "new", "copy")[0] > 0.25, "the new build lost its channel with the other's rows")
fine("both layouts of one object were served, each only to consoles that know it")
