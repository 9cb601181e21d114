"""Version 0.5 installs a game, preloads a build, and is killed at each step of an update through two patches.
This version must finish each update or roll it back, keep the player's files, and use the preload.
"""

import itertools
import os
import random
import re
import shutil
import signal
import subprocess
from pathlib import Path

from harness import PROGRAM, fine
from harness.folders import up, write

NEW, OLD = PROGRAM, os.environ["TIDECAST_0_5"]
SAVES = {"profile.sav": b"level 57", "slot.sav": b"level 58"}
# The empty slot comes again from the full title, in a frame with up to 1 MiB of other files.
SLOTS_FRAME = 1_500_000


def run(line):
    done = subprocess.run(line.split(), capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, f"{line}: {done.stderr}"
    return done.stderr


def copy(folder, to):
    run(f"cp -a {folder} {to}")
    shutil.copy(f"{folder}.tidecast", f"{to}.tidecast")
    return to


def get(program, number, folder):
    return f"{program} get --fleet fleet game-{number} -o {folder} --unicast-only"


def check(number, folder):
    """The folder must become the build, with each save under some name. Returns the bytes fetched."""
    # A small file that 0.5 has half punched may be a save with a hole, so it may be kept.
    files = [it for it in Path(folder).rglob("*") if it.is_file() and ".tidecast" not in it.parts]
    punched = [it.read_bytes() for it in files if it.stat().st_blocks * 512 < it.stat().st_size]
    said = run(get(NEW, number, folder) + " --full-check")
    assert not Path(folder, ".tidecast/journal").exists(), folder
    found = {str(it.relative_to(folder)): it.read_bytes() for it in Path(folder).rglob("*") if it.is_file()}
    assert all(found.pop(name, None) == data for name, data in BUILDS[number].items()), folder
    others = {name: data for name, data in found.items() if not name.startswith(".tidecast/") and data not in punched}
    assert sorted(others.values()) == sorted(SAVES.values()), f"{folder} has {list(others)}"
    shutil.rmtree(folder)
    amount, unit = re.search(r"([\d.]+) (\w+) by unicast", said).groups()
    return float(amount) * {"B": 1, "kB": 1e3, "MB": 1e6}[unit]


noise = random.Random(0).randbytes
pack, music = noise(3 << 20), noise(3 << 20)
BUILDS = [
    {
        "data/main.pak": b"an asset" * number + pack,
        "data/music.pak": music[:-1] + bytes([number]),
        f"only-{number}/file": noise(2 << 20 if number == 3 else 5000),
        "slot.sav": b"an empty",
    }
    for number in range(4)
]

up.program = OLD
up.start()
for number, build in enumerate(BUILDS):
    write(f"v{number}", build)
    options = ["", "", "--from game-1", "--from game-0 --preload"][number]
    run(f"{OLD} publish --fleet fleet v{number} --name game-{number} {options}")
run(get(OLD, 0, "installed"))
run(get(OLD, 3, copy("installed", "preloaded")) + " --preload")
killed = []
for call in "fsync", "pwrite64", "renameat", "unlinkat":
    for nth in itertools.count(1):
        folder = copy("installed", f"{call}-{nth}")
        strace = f"strace -f -o /dev/null -e trace={call} -e inject={call}:signal=KILL:when={nth}"
        status = subprocess.run(f"{strace} {get(OLD, 2, folder)}".split(), capture_output=True).returncode
        if status == 0:
            break
        assert status == -signal.SIGKILL, f"{folder}: {status}"
        killed.append(folder)
journals = sum(Path(folder, ".tidecast/journal").exists() for folder in killed)
assert journals >= 10, f"only {journals} kills left a journal"
up.stop()

up.program = NEW
up.start()
run(f"{NEW} set-product --fleet fleet game game-0 game-1 game-2 game-3")
write(copy("installed", "quick"), SAVES)
assert '"slot.sav" is not the build\'s, and was left' in run(get(NEW, 2, "quick")), "a quick update took the slot"
for folder in ["installed", *killed]:
    write(folder, SAVES)
    check(0, copy(folder, f"{folder}-back"))
    assert check(2, folder) < SLOTS_FRAME, f"{folder} took more than its patches"
run(f"{NEW} branch set --fleet fleet live game-3")
write("preloaded", SAVES)
assert check(3, "preloaded") < SLOTS_FRAME, "the preload was downloaded again"
fine(f"{len(killed)} killed updates, {journals} of them with a journal, were finished and rolled back")
