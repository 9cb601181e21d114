"""Plays a lab scenario with chosen edges on cores of their own, where busy loops can make them small.

The lab's crowd and fabric keep the other cores, so the edges are short of CPU and the lab is not. A busy loop runs at
the usual priority, to which an edge's shards give way, as they do to its own transmitters.
"""

import glob
import json
import os
import pty
import re
import subprocess
import threading
import time
from pathlib import Path

from harness import PROGRAM, need, say

SCENARIOS = Path(__file__).resolve().parent / "scenarios"


class Run:
    def __init__(self, scenario, cores_of_edges, without=(), flags=()):
        """`cores_of_edges` gives some edges a core each, by its place among ours. Lines of the scenario that hold a
        word of `without` are left out."""
        cores = sorted(os.sched_getaffinity(0))
        taken = max(cores_of_edges.values(), default=-1) + 1
        need(len(cores) >= taken + 2, f"this needs {taken + 2} cores")
        self.cores = {edge: cores[place] for edge, place in cores_of_edges.items()}
        lines = (SCENARIOS / scenario).read_text().splitlines(keepends=True)
        Path("scenario.toml").write_text("".join(it for it in lines if not any(word in it for word in without)))
        terminal, its_end = pty.openpty()
        words = ["taskset", "-c", ",".join(map(str, cores[taken:])), PROGRAM, "lab", "run", "scenario.toml"]
        with open("lab.log", "w") as log:
            self.lab = subprocess.Popen([*words, "--out", "out", *flags], stdout=log, stderr=its_end)
        os.close(its_end)
        self.zero, self.on_channels, self.loops, self.pinned = None, 0, [], set()
        threading.Thread(target=self._follow, args=(terminal,), daemon=True).start()

    def _follow(self, terminal):
        """On a terminal, the lab shows its time four times a second."""
        while True:
            try:
                shown = os.read(terminal, 4096).decode(errors="replace")
            except OSError:
                return
            for seconds, members in re.findall(r"\[K(\d+) s: \d+ of \d+ started, (\d+) on", shown):
                self.zero = min(self.zero or 1e18, time.time() - int(seconds))
                self.on_channels = int(members)

    def now(self):
        return time.time() - self.zero if self.zero else -1

    def edges(self):
        """The process ID of each edge that runs."""
        found = {}
        for path in glob.glob(f"/proc/{self.lab.pid}/task/*/children"):
            for pid in read(path).split():
                if edge := re.search(r"lab-edge\0.*edge-(\d+)", read(f"/proc/{pid}/cmdline")):
                    found[int(edge[1])] = int(pid)
        return found

    def wait_until(self, seconds):
        """Returns whether the run still goes on. Meanwhile it keeps the edges' threads on their cores."""
        while self.lab.poll() is None and self.now() < seconds:
            for edge, pid in self.edges().items():
                for task in set(glob.glob(f"/proc/{pid}/task/*")) - self.pinned if edge in self.cores else ():
                    self.pinned.add(task)
                    try:
                        os.sched_setaffinity(int(Path(task).name), {self.cores[edge]})
                    except OSError:
                        pass
            time.sleep(0.1)
        return self.lab.poll() is None

    def start_loops(self, edge, count, niceness=0):
        words = ["taskset", "-c", str(self.cores[edge]), "nice", "-n", str(niceness), "sh", "-c", "while :; do :; done"]
        loops = [subprocess.Popen(words) for _ in range(count)]
        self.loops += loops
        return loops

    def stop_loops(self, loops=None):
        for loop in self.loops if loops is None else loops:
            loop.kill()
            loop.wait()

    def shard_seconds(self, edge):
        """For how long the edge's shards have run, and have waited for a core."""
        tasks = glob.glob(f"/proc/{self.edges().get(edge)}/task/*")
        rows = [read(f"{it}/schedstat").split() for it in tasks if read(f"{it}/comm").startswith("shard")]
        return [sum(int(row[column]) for row in rows) / 1e9 for column in (0, 1)]

    def shard_shares(self, edges, until):
        """The same from now until then, as shares of that time."""
        began, before = time.time(), {edge: self.shard_seconds(edge) for edge in edges}
        self.wait_until(until)
        span = time.time() - began
        return {it: [(now - then) / span for now, then in zip(self.shard_seconds(it), before[it])] for it in edges}

    def status(self, *flags):
        words = [PROGRAM, "status", "--json", "--fleet", "out/scratch/fleet", *flags]
        return json.loads(subprocess.run(words, capture_output=True, text=True, timeout=30, check=False).stdout)

    def stats(self):
        """The counters of each edge that answers."""
        reports = [edge.get("report") for edge in self.status()["edges"]]
        return {edge: report["stats"] for edge, report in enumerate(reports) if report}

    def finish(self):
        """The report and the consoles' rows, once the lab has shown that it kept up."""
        self.wait_until(1e9)
        self.stop_loops()
        need(Path("out/report.json").exists(), f"the lab left no report: {read('lab.log')[-500:]}")
        report = json.loads(read("out/report.json"))
        fabric = report["fabric"]
        say(f"The lab was at most {fabric['worst_lag_s']:.2f} s late, and dropped {fabric['unplanned_drops']} packets.")
        need(fabric["worst_lag_s"] < 0.7 and not fabric["consoles_with_drops"], "the lab itself was short of CPU")
        return report, [json.loads(line) for line in read("out/consoles.jsonl").splitlines()]


def read(path):
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""
