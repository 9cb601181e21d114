"""A fleet started by `tidecast up`, and the faults that the drill deals to its edges."""

import contextlib
import os
import re
import select
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path


class LocalFleet:
    def __init__(self, binary: Path, folder: Path, edges: int) -> None:
        self.binary, self.folder = binary, folder
        self._up = subprocess.Popen([binary, "up", "--edges", str(edges), "--dir", folder], stdout=subprocess.PIPE)
        self._restarted: list[subprocess.Popen[bytes]] = []
        self.crashes: list[str] = []
        # A pidfd can't come to mean another process, as a number can.
        self._processes: dict[int, int] = {}
        for line in self._up.stdout or ():
            if started := re.match(rb"edge (\d+): pid (\d+)", line):
                self._processes[int(started[1])] = os.pidfd_open(int(started[2]))
            if b"The fleet is up" in line:
                return
        raise RuntimeError("`tidecast up` ended before the fleet was up")

    def profile_for(self, edge: int) -> Path:
        """A console profile that names only this edge."""
        text, path = (self.folder / "console.toml").read_text(), self.folder.parent / f"only-edge-{edge}.toml"
        path.write_text(re.sub(r"edges = \[[^]]*\]", f'edges = ["{tomllib.loads(text)["edges"][edge]}"]', text))
        return path

    def send(self, edge: int, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._processes[edge], number)

    def has_ended(self, edge: int, wait_s: float = 0) -> bool:
        return bool(select.select([self._processes[edge]], [], [], wait_s)[0])

    def kill(self, edge: int) -> None:
        self.send(edge, signal.SIGKILL)
        self.has_ended(edge, wait_s=10)

    def restart(self, edge: int, disk: str) -> None:
        """Starts a dead edge on its disk as `kept`, on an `empty` one, or on the `old` one of its first death."""
        home = self.folder / f"edge-{edge}"
        data, backup = home / "data", home / "backup"
        if not backup.exists():
            shutil.copytree(data, backup)
        if disk != "kept":
            shutil.rmtree(data)
        if disk == "old":
            shutil.copytree(backup, data)
        with (home / "restarts.log").open("ab") as log:
            process = subprocess.Popen([self.binary, "edge", "--config", home / "edge.toml"], stdout=log, stderr=log)
        self._restarted.append(process)
        os.close(self._processes[edge])
        self._processes[edge] = os.pidfd_open(process.pid)

    def revive(self) -> None:
        """Restarts edges that ended by themselves. That is a crash, unless another socket had taken their port."""
        for edge in filter(self.has_ended, self._processes):
            log = self.folder / f"edge-{edge}" / "restarts.log"
            last_words = log.read_text().strip().rpartition("\n")[2] if log.exists() else ""
            if "Address already in use" not in last_words:
                self.crashes.append(f"edge {edge} ended by itself: {last_words}")
            self.restart(edge, "kept")

    def close(self) -> None:
        for edge in self._processes:
            self.kill(edge)
        self._up.send_signal(signal.SIGINT)
        for process in (self._up, *self._restarted):
            process.wait()
