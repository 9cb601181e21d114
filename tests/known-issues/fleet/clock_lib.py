"""Gives each edge of core_lib's fleet clocks of its own, with clock_shim.c (needs cc). This machine's clock is never set."""

import os
import signal
import struct
import subprocess as sp
import time
from pathlib import Path

from core_lib import ended, sh


class Clocks:
    def __init__(self, fleet):
        sh(f"cc -O2 -shared -fPIC -o shim.so {Path(__file__).with_name('clock_shim.c')} -ldl")
        self.fleet, self.values = fleet, {}
        fleet.start = self.start

    def write(self, edge, at, *values):
        self.values.setdefault(edge, [0] * 6)[at : at + len(values)] = map(int, values)
        file = os.open(f"clock{edge}", os.O_RDWR | os.O_CREAT)
        os.pwrite(file, struct.pack("6q", *self.values[edge]), 0)
        os.close(file)

    def wrap(self, edge):
        self.write(edge, 0)
        return ["env", f"LD_PRELOAD={os.getcwd()}/shim.so", f"CLOCK_FILE={os.getcwd()}/clock{edge}"]

    def start(self, *edges):
        for edge in edges:
            words = [*self.wrap(edge), self.fleet.binary, "edge", "--config", f"host{edge}/edge.toml"]
            with open(f"edge{edge}.log", "a") as log:
                self.fleet.edges[edge] = sp.Popen(self.fleet.on(edge) + words, stdout=log, stderr=log)

    def step(self, edge, seconds):
        """From now on, the edge's wall clock is so far ahead."""
        self.write(edge, 0, seconds * 1e9, self.values.get(edge, [0])[0], time.time_ns())

    def slew(self, edge, ppm, seconds):
        """Runs its wall and boot clocks fast or slow for a while, as chrony does. Once for each edge."""
        now = time.time_ns()
        self.write(edge, 3, now, now + int(seconds * 1e9), ppm)

    def pause_machine(self, edge, seconds):
        """Stops the edge and its clocks, as a hypervisor does. Once for each edge."""
        self.fleet.signal(signal.SIGSTOP, edge)
        self.slew(edge, -1_000_000, seconds)
        time.sleep(seconds)
        self.fleet.signal(signal.SIGCONT, edge)


def downloads(fleet, title, who=None, seconds=10, **more):
    """Whether a new console gets the title whole, and the last that it said."""
    console = fleet.get(title, who, f"--timeout {seconds}s", **more)
    whole = ended(console, seconds + 20) == 0 and Path(console.out).read_bytes() == Path(title).read_bytes()
    console.kill()
    return whole, (console.said().splitlines() or [""])[-1]
