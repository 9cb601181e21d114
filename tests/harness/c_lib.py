"""Runs the C++ example with the C library, which is installed under TIDECAST_C."""

import os
import subprocess
import sys
from pathlib import Path

from folders_lib import MB, noise, sh

PREFIX = os.environ["TIDECAST_C"]
EXAMPLE = Path(__file__).resolve().parents[2] / "crates/tidecast-c/examples/download.cpp"


def flags():
    library = f"{PREFIX}/lib"
    return [f"-I{PREFIX}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-ltidecast"]


def prepare():
    sh("c++", "-std=c++20", EXAMPLE, *flags(), "-o", "download")
    start_real_fleet()


def start_real_fleet():
    """The library can't use the simulated network of `up`, so it gets a fleet on the loopback interface."""
    rates = "--backbone 2Gbit --slowest-line 25Mbit --fastest-line 200Mbit".split()
    sh(sys.argv[1], "init", "--dir", "real", *rates, "127.0.0.2")
    config = Path("real/edge-0/edge.toml")
    config.write_text(config.read_text().replace("127.0.0.1", "127.0.0.2"))
    subprocess.Popen([sys.argv[1], "edge", "--config", config], stderr=subprocess.DEVNULL)
    sh(sys.argv[1], "status", "--fleet", "real", "--wait", "100s")
    Path("token").write_text(sh(sys.argv[1], "token", "--fleet", "real", "player-1"))


def publish_pack():
    Path("source").write_bytes(noise("pack", 48 * MB))
    sh(sys.argv[1], "publish", "--fleet", "real", "source", "--name", "pack")


def start_example(*limits):
    command = ["prlimit", "--core=0", *limits, "./download", "real/console.toml", "token", "0", "pack"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
