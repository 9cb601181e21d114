"""A fleet of 0.6 (TIDECAST_0_6) is upgraded one edge at a time, while a console of each version downloads from it.

Expected: both downloads finish with the right bytes. The history keeps its format until the last edge is upgraded,
and then rises by itself. After that, nothing of 0.6 misreads it:

- An edge that is put back serves nobody and says why, and serves again once it is upgraded.
- A command still makes a ban, but reports no loss of changes, and takes no edge away from the archive.
"""

import os
import signal
from pathlib import Path

from harness import MB, PROGRAM, bug, fine, need, until
from harness.commands import Commands, last_line
from harness.lab import Lab

OLD = os.environ["TIDECAST_0_6"]
lab, old = Lab(), Commands(OLD)


def expect(holds, otherwise):
    if not holds:
        bug(otherwise)


def restart(n, program):
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n, program=program)


def begin_download(commands, copy):
    Path(f"{copy}.token").write_text(old.token(copy))
    return commands.spawn(f"get game -o {copy} --profile fleet/console.toml --token-file {copy}.token --max-rate 8Mbit")


def awaited():
    """What `status` says of the edges that the format waits for."""
    return next((it.split("upgrade and start ")[1] for it in lab.status()["warnings"] if "next format" in it), None)


def upgrade_under_downloads():
    downloads = {copy: begin_download(commands, copy) for copy, commands in (("by-old", old), ("by-new", lab))}
    for n, rest in enumerate(["edge 1, edge 2", "edge 2", None]):
        expect(lab.status()["format"] == 1, f"the format has risen before edge {n} was upgraded")
        restart(n, PROGRAM)
        expect(lab.is_ready(), f"the fleet is not ready once edge {n} is upgraded")
        expect(until(lambda rest=rest: awaited() == rest, 10), f"the fleet waits for {awaited()}, and not for {rest}")
    expect(until(lambda: lab.status()["format"] == 2, 10), "the format has not risen")
    need(all(it.poll() is None for it in downloads.values()), "a download ended before the upgrade did")
    for copy, download in downloads.items():
        result = lab.finish(download, quiet=True, timeout=180)
        expect(result.code == 0 and Path(copy).read_bytes() == Path("game.bin").read_bytes(), last_line(result))


def put_an_edge_back():
    restart(2, OLD)
    expect(until(lambda: "needs a later build" in lab.run("status --fleet fleet", quiet=True).out, 20), "no word why")
    expect(not lab.status()["edges"][2]["report"]["fleet"]["current"], "the old edge is current")
    restart(2, PROGRAM)
    expect(lab.is_ready(), "the edge has not come back")


def run_old_commands():
    for command in "revoke cheat", "status":
        result = old.run(f"{command} --fleet fleet")
        expect(result.code == 0 and "too old" in result.text and "has lost" not in result.text, last_line(result))
    archive = lab.status()["edges"][0]["report"]["fleet"]["archive"]
    old.run(f"seed-archive --fleet fleet --give-up-later-changes --archive {lab.root}/second")
    expect(all(it["report"]["fleet"]["archive"] == archive for it in lab.status()["edges"]), "edges left the archive")


lab.program = OLD
lab.init(3, "--slowest-line", "8Mbit")
lab.bring_up(0, 1, 2)
lab.publish("game", size=40 * MB)
lab.publish("patch")
lab.admin("revoke thief")
lab.program = PROGRAM
upgrade_under_downloads()
put_an_edge_back()
run_old_commands()
expect(lab.gets("patch") and not lab.gets("patch", "thief") and not lab.gets("patch", "cheat"), "a ban has lapsed")
fine("the fleet rose to format 2 under two downloads, and 0.6 misread nothing")
