"""Real edges on the loopback interface.

Each is installed as docs/operators/installing.md says. The folder `host-N` stands for edge N's machine.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from harness import background, need, sh, until
from harness.commands import Commands, write_list

# A little over the least that an edge needs. It has room for 24,194 revoked consoles.
LIMITED = ["prlimit", f"--as={(260 + 40 * len(os.sched_getaffinity(0))) << 20}"]


def log_end(n):
    return Path(f"edge-{n}.log").read_text().strip().splitlines()[-1]


class Lab(Commands):
    rates = "--backbone 1Gbit --fastest-line 100Mbit"
    threads = 1

    def __init__(self):
        super().__init__()
        # `wrappers` has the words that come before an edge's command.
        self.edges, self.wrappers, self.downloads = {}, {}, 0
        self.make_network()

    def make_network(self):
        sh("ip link set lo multicast on; ip route add 224.0.0.0/4 dev lo")

    def host(self, n):
        """Edge N's address."""
        return f"127.0.0.{10 + n}"

    def init(self, count, *options):
        self.must("init", "--dir", "fleet", *self.rates.split(), *options, *map(self.host, range(count)), quiet=True)

    def install(self, *numbers):
        for n in numbers:
            host = self.root / f"host-{n}"
            (host / "data").mkdir(parents=True, exist_ok=True)
            sh("cp", "-rT", f"fleet/edge-{n}", host / "edge")
            config, settings = host / "edge/edge.toml", f'data_dir = "{host}/data"\nthreads = {self.threads}'
            text = re.sub(r"(?m)^threads = .*\n", "", config.read_text())
            config.write_text(re.sub(r"(?m)^data_dir = .*", settings, text))

    def start(self, *numbers, program=None):
        for n in numbers:
            command = [program or self.program, "edge", "--config", f"host-{n}/edge/edge.toml"]
            self.edges[n] = background([*self.wrappers.get(n, []), *command], f"edge-{n}.log")

    def stop(self, *numbers, how=signal.SIGKILL):
        stopping = [self.edges.pop(n) for n in numbers or list(self.edges)]
        for edge in stopping:
            edge.send_signal(how)
        for edge in stopping:
            edge.wait(30)

    def bring_up(self, *numbers, seconds=40):
        self.install(*numbers)
        self.start(*numbers)
        need(self.is_ready(seconds=seconds), "the fleet did not become ready")

    def reinstall_in_turn(self, *numbers):
        for n in numbers:
            self.stop(n, how=signal.SIGTERM)
            self.bring_up(n)

    def publish(self, name, fleet="fleet", size=300_000, options="--unchecked"):
        """Publishes the file NAME.bin, which it makes if need be, and returns its path."""
        source = Path(f"{name}.bin")
        if not source.exists():
            source.write_bytes(os.urandom(size))
        self.must(f"publish --fleet {fleet} {source} --name {name} {options}", quiet=True)
        return source

    def publish_build(self, name, *options):
        """Publishes a folder whose file `version` holds the build's name."""
        Path(name).mkdir(exist_ok=True)
        Path(name, "version").write_text(name)
        return self.admin("publish", name, "--name", name, "--no-patches", *options, quiet=True)

    def download(self, name, *options, quiet):
        """The path of a new copy, or None if the download failed."""
        self.downloads += 1
        copy = Path(f"copy-{self.downloads}")
        command = "get", "--fleet", "fleet", "--unicast-only", "--timeout", "8s", name, "-o", copy
        return None if self.run(*command, *options, quiet=quiet).code else copy

    def gets(self, name, console="player"):
        """Whether a console can download the right bytes of a title."""
        copy = self.download(name, "--console", console, quiet=True)
        return copy is not None and copy.read_bytes() == Path(f"{name}.bin").read_bytes()

    def installs(self, name):
        """The build that a player gets under a name, or None."""
        folder = self.download(name, quiet=False)
        return folder and (folder / "version").read_text()

    def repeat_list(self, times):
        """Has an edge of 0.5 store the same 16,000 long identities so many times."""
        write_list("list", 16_000, width=120)
        history = Path("host-0/data/history")
        size, jobs = history.stat().st_size, []
        for _ in range(times):
            size += 16_000 * 125
            jobs.append(self.spawn("revoke", "--fleet", "fleet", "--literal", "--file", "list"))
            need(until(lambda: history.stat().st_size >= size, 90), "a list was not taken")
        for job in jobs:
            self.finish(job, quiet=True, timeout=300)

    def back_up(self, *folders):
        """Takes a snapshot. The edges are paused for the moment that this takes."""
        until(lambda: all(len(title["held_by"]) == len(self.edges) for title in self.status()["titles"]), 10)
        Path("backup").mkdir(exist_ok=True)
        for edge in self.edges.values():
            edge.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        sh("cp", "-a", *folders, "backup")
        for edge in self.edges.values():
            edge.send_signal(signal.SIGCONT)

    def restore(self, *folders):
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)
            sh("cp", "-a", f"backup/{folder}", folder)
