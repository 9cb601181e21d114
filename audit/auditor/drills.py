"""What the drills of a kernel fleet share: the operator's commands, background downloads, and a command line."""

import argparse
import json
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

from .findings import Findings, Json
from .kernel_fleet import KernelFleet

Play = Callable[[KernelFleet, ExitStack], Findings]


def wait_until(is_so: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


class Running:
    """A command in the background, and each line that it has printed, with its time."""

    def __init__(self, command: list[str], folder: Path) -> None:
        self.process = subprocess.Popen(
            command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.lines: list[tuple[float, str]] = []
        self._reader = threading.Thread(target=self._read, args=(folder / "commands.log",), daemon=True)
        self._reader.start()

    def _read(self, path: Path) -> None:
        with path.open("a", buffering=1) as log:
            for line in self.process.stdout or ():
                self.lines.append((time.monotonic(), line))
                log.write(f"{time.monotonic():.1f} [{self.process.pid}] {line}")

    def said(self) -> str:
        return "".join(line for _, line in self.lines)

    def gains(self) -> list[float]:
        """When `get` showed that its progress had risen."""
        first: dict[str, float] = {}
        for at, line in self.lines:
            if percent := re.match(r" *(\d+)% of", line):
                first.setdefault(percent[1], at)
        return list(first.values())[1:]

    def exit_code(self, seconds: float) -> int | None:
        """None if it has not ended by then."""
        self._reader.join(seconds)
        return None if self._reader.is_alive() else self.process.wait()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Drill:
    def __init__(self, fleet: KernelFleet, stack: ExitStack) -> None:
        self.fleet, self.folder, self.stack, self.findings = fleet, fleet.folder.parent, stack, Findings()

    def run(self, line: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [str(self.fleet.binary), *line.split()]
        done = subprocess.run(command, cwd=self.folder, check=False, capture_output=True, text=True, timeout=120)
        self._log(f"[exit {done.returncode}] $ {line}")
        if check and done.returncode:
            raise RuntimeError(f"`{line}` exited {done.returncode}: {done.stderr}")
        return done

    def start(self, line: str) -> Running:
        running = Running([str(self.fleet.binary), *line.split()], self.folder)
        self.stack.callback(running.kill)
        self._log(f"[{running.process.pid}] $ {line}")
        return running

    def _log(self, text: str) -> None:
        with (self.folder / "commands.log").open("a") as log:
            log.write(f"{time.monotonic():.1f} {text}\n")

    def set_map(self, text: str) -> None:
        (self.folder / "map.toml").write_text(text)
        self.run("network set --fleet fleet map.toml")

    def restart_with_places(self, places: int) -> None:
        for edge in self.fleet.edges:
            self.fleet.kill(edge)
        for edge in self.fleet.edges:
            config = self.fleet.home(edge) / "edge.toml"
            config.write_text(
                f"max_connections = {places}\n" + re.sub("max_connections = .*\n", "", config.read_text())
            )
            self.fleet.restart(edge)
        self.await_service()

    def fill_with(self, title: str) -> list[Running]:
        """Restarts every edge with one place, and gives that to a slow download of this file."""
        self.restart_with_places(1)
        squatters = []
        for edge, address in enumerate(self.fleet.ipv4):
            (self.folder / f"squatter-{edge}.toml").write_bytes(self.fleet.profile(address))
            access = f"--profile squatter-{edge}.toml --token-file {self.issue(f'squatter-{edge}')}"
            squatters.append(
                self.start(f"get {title} -o squat-{edge} {access} --wait --unicast-only --max-rate 800kbit")
            )
        if not wait_until(lambda: all(self.connections()), 20):
            raise RuntimeError("the fleet did not fill")
        return squatters

    def status(self) -> Json:
        return dict(json.loads(self.run("status --fleet fleet --json", check=False).stdout or "{}"))

    def await_service(self) -> None:
        if not wait_until(lambda: self.status().get("can_serve"), 60):
            raise RuntimeError("the fleet does not serve")

    def connections(self) -> list[int]:
        return [edge["report"]["stats"]["connections"] if edge["report"] else 0 for edge in self.status()["edges"]]

    def issue(self, console: str, options: str = "") -> str:
        """Writes a token for it, and returns the file's name."""
        (self.folder / "token").write_text(self.run(f"token --fleet fleet {console} {options}").stdout)
        return (self.folder / "token").replace(self.folder / f"{console}.token").name


def main(description: str, play: Play, planted: tuple[Play, set[str]] | None = None) -> int:
    """`planted` is the same drill with breaches planted in the running system, and the checks that must catch them."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=Path, help="the tidecast program")
    parser.add_argument("dir", type=Path, help="a new folder for the fleet and its consoles")
    if planted:
        parser.add_argument("--plant", action="store_true", help="plant breaches, and exit 0 only if all are caught")
    arguments = parser.parse_args()
    folder = arguments.dir.resolve()
    (folder / "tmp").mkdir(parents=True)
    # Consoles keep their lines and refusals there.
    os.environ["TMPDIR"] = str(folder / "tmp")
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    play, expected = planted if planted and arguments.plant else (play, set())
    with closing(KernelFleet(arguments.binary.resolve(), folder / "fleet", 3)) as fleet, ExitStack() as stack:
        findings = play(fleet, stack)
        for crash in fleet.crashes:
            findings.breach("hang-or-crash", crash)
    print(findings)
    if not expected:
        return 1 if findings.counts else 0
    missed = sorted(expected - set(findings.counts))
    print(f"Of {len(expected)} kinds of planted breach, the drill missed {missed or 'none'}.")
    return 1 if missed else 0
