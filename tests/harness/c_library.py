"""Programs that use the C library, which is installed under TIDECAST_C."""

import os
import subprocess
from pathlib import Path

from harness import MB, ROOT, sh
from harness.lab import Lab

PREFIX = os.environ["TIDECAST_C"]
FLAGS = [f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-ltidecast"]


def start_fleet():
    """The library can't use the simulated network of `up`. This also leaves a player's `token`."""
    lab = Lab()
    lab.rates = "--backbone 2Gbit --slowest-line 25Mbit --fastest-line 200Mbit"
    lab.init(1)
    lab.bring_up(0, seconds=100)
    Path("token").write_text(lab.token("player-1"))
    return lab


def build_launcher(source):
    Path("launcher.c").write_text(source)
    sh("cc", "launcher.c", *FLAGS, "-o", "launcher")


def build_example():
    sh("c++", "-std=c++20", ROOT / "crates/tidecast-c/examples/download.cpp", *FLAGS, "-o", "download")


def publish_pack(lab, size=48 * MB):
    lab.publish("pack", size=size, options="")


def start_example(*limits):
    command = ["prlimit", "--core=0", *limits, "./download", "fleet/console.toml", "token", "0", "pack"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
