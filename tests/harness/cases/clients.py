"""What these scripts share: one real edge, builds and `get`."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness import PROGRAM, need, say, sh
from harness.folders import write
from harness.lab import Lab


def start(rates="--backbone 4Gbit --slowest-line 100Mbit --fastest-line 800Mbit"):
    lab = Lab()
    lab.rates = rates
    lab.init(1)
    lab.bring_up(0)
    Path("token").write_text(lab.token("player-1"))
    Path("spool").mkdir()
    return lab


def publish(lab, name, tree, *options):
    shutil.rmtree("source", ignore_errors=True)
    write("source", tree)
    return lab.admin("publish", "source", "--name", name, "--spool", "spool", *options, quiet=True).text


def start_get(name, place, *options, before=()):
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only"
    command = [*before, PROGRAM, "get", name, "-o", place, *player, *options]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def end(process):
    """The exit status and the last words."""
    text = process.communicate(timeout=200)[0]
    words = " / ".join(it for it in text.strip().splitlines() if not re.match(r" *\d+% of", it))[-500:]
    say(f"exit {process.returncode}: {words}")
    return process.returncode, words


def get(name, place, *options, **how):
    return end(start_get(name, place, *options, **how))


def must_get(name, place, *options, **how):
    code, words = get(name, place, *options, **how)
    need(code == 0, f"{name} did not come: {words}")
    return words


def ext4(size):
    sh(f"truncate -s {size} image; mkfs.ext4 -q -b4096 -m0 image; mkdir -p disk; mount -o loop image disk")


def leave(room):
    """Fills `disk` with its file `other`, up to so many free bytes."""
    sh("rm -f disk/other; sync -f disk")
    disk = os.statvfs("disk")
    sh(f"fallocate -l {(disk.f_bavail * disk.f_frsize - room) // 4096 * 4096} disk/other; sync -f disk", check=False)
