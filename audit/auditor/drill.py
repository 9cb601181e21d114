"""python -m auditor.drill BINARY DIR: uses a fleet through its command line while its edges fail, then checks that."""

import argparse
import itertools
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import asdict
from pathlib import Path

from blake3 import blake3

from .findings import Findings
from .history import TAKE_DOWN, Call, History
from .leaks import check_leaks, check_private
from .local_fleet import LocalFleet

SIZES = (1, 1023, 16_384, 16_385, 300_000, 1_048_577)
# At the victims' 1 Mbit/s this takes 48 s, so one that finishes was served past its 30 s.
LONG_TITLE = 6_000_000
HUNG_S = 120
ASKING_S = 90
DOWNLOADS_AT_ONCE = 12
KEPT_BACK = "kept-back-"
LATER = ("--release-in", "1d")


def secret_in(key: Path) -> bytes:
    """The part of a key's file that no other has. The archive's key is one line, and the rest are PEM."""
    lines = key.read_bytes().splitlines()
    return lines[0] if len(lines) == 1 else b"".join(lines[1:-1])[24:]


class Drill:
    def __init__(self, fleet: LocalFleet, folder: Path, edges: int, seed: int) -> None:
        self.fleet, self.folder, self.edges, self.seed = fleet, folder, edges, seed
        self.profiles = [fleet.profile_for(edge) for edge in range(edges)]
        self.calls: list[Call] = []
        self.faults: list[str] = []
        self.tokens: list[bytes] = []
        self.healed = False
        self._began, self._serial = time.monotonic(), itertools.count()

    def now(self) -> float:
        return time.monotonic() - self._began

    def run(self, verb: str, *arguments: str | Path) -> Call:
        start = self.now()
        try:
            done = subprocess.run([self.fleet.binary, verb, *arguments], capture_output=True, text=True, timeout=HUNG_S)
            return Call(verb, start, self.now(), done.returncode, done.stdout, done.stderr, healed=self.healed)
        except subprocess.TimeoutExpired:
            return Call(verb, start, self.now(), -1, stderr="hung")

    def admin(self, verb: str, *arguments: str | Path) -> Call:
        call = self.run(verb, "--fleet", self.fleet.folder, *arguments)
        self.calls.append(call)
        return call

    def confirmed(self, verb: str) -> list[Call]:
        return [call for call in self.calls if call.verb == verb and call.ok]

    def publish(self, name: str, data: bytes, embargoed: bool = False) -> Call:
        path = self.folder / f"file-{next(self._serial)}"
        path.write_bytes(data)
        call = self.run("publish", "--fleet", self.fleet.folder, path, "--name", name, *(LATER if embargoed else ()))
        call.name, call.digest, call.embargoed = name, blake3(data).hexdigest(), embargoed
        self.calls.append(call)
        path.unlink()
        return call

    def revoke(self, console: str) -> None:
        call = self.run("revoke", "--fleet", self.fleet.folder, console)
        call.console = console
        self.calls.append(call)

    def get(self, name: str, console: str, edge: int, *options: str) -> None:
        """Downloads with a token issued just now, from a profile that names one edge."""
        copy = self.folder / f"copy-{next(self._serial)}"
        token = self.run("token", "--fleet", self.fleet.folder, console).stdout.strip()
        self.tokens.append(token[-40:].encode())
        copy.with_suffix(".token").write_text(token)
        credentials = ("--profile", self.profiles[edge], "--token-file", copy.with_suffix(".token"))
        call = self.run("get", name, "-o", copy, *credentials, "--timeout", "12s", *options)
        call.name, call.console, call.edge = name, console, edge
        call.digest = blake3(copy.read_bytes()).hexdigest() if copy.exists() else None
        self.calls.append(call)
        for path in (copy, *self.folder.glob(f"{copy.name}.*")):
            path.unlink(missing_ok=True)

    def publisher(self, rng: random.Random) -> None:
        # Publishers race for a name that changes every three seconds, with different bytes.
        self.publish(f"title-{self.now() // 3:.0f}", rng.randbytes(rng.choice(SIZES)))
        time.sleep(rng.uniform(0, 3))

    def downloader(self, rng: random.Random) -> None:
        names = [call.name for call in self.confirmed("publish") if not call.name.startswith(KEPT_BACK)]
        self.get(rng.choice(names[-3:]), "customer", rng.randrange(self.edges))

    def embargoer(self, rng: random.Random) -> None:
        """Keeps a title from consoles in one of three ways, and then asks for it."""
        name, way = f"{KEPT_BACK}{next(self._serial)}", rng.choice(["publish", *TAKE_DOWN])
        if self.publish(name, rng.randbytes(1000), embargoed=way == "publish").ok and way in TAKE_DOWN:
            self.admin(way, name, *(LATER if way == "reschedule" else ())).name = name
        self.get(name, "customer", rng.randrange(self.edges))
        time.sleep(rng.uniform(3, 9))

    def revoker(self, rng: random.Random) -> None:
        console = f"victim-{next(self._serial)}"
        with ThreadPoolExecutor() as pool:
            download = pool.submit(self.get, "long", console, rng.randrange(self.edges), "--max-rate", "1Mbit")
            time.sleep(rng.uniform(1, 4))
            self.revoke(console)
            download.result()

    def outcast(self, rng: random.Random) -> None:
        if revoked := self.confirmed("revoke"):
            self.get("tiny", rng.choice(revoked[-3:]).console, rng.randrange(self.edges))

    def watcher(self, _: random.Random) -> None:
        self.admin("status", "--json")
        self.admin("list", "--json")

    def saboteur(self, rng: random.Random) -> None:
        """Kills or pauses a minority, a majority or all. Only a minority ever loses its disks."""
        minority = (self.edges - 1) // 2
        count = rng.choice([1, minority, minority, minority + 1, self.edges])
        hit, pause = rng.sample(range(self.edges), count), rng.random() < 0.35
        disk = rng.choice(["old", "old", "empty", "kept"]) if count <= minority else "kept"
        length = rng.choice([0.2, 2, 6, 21 if count <= minority else 4])
        self.faults.append(f"{self.now():.2f} s: {'pause' if pause else f'kill, disk {disk},'} {hit} for {length} s")
        for edge in hit:
            self.fleet.send(edge, signal.SIGSTOP) if pause else self.fleet.kill(edge)
        time.sleep(length)
        for edge in hit:
            self.fleet.send(edge, signal.SIGCONT) if pause else self.fleet.restart(edge, disk)
        time.sleep(rng.uniform(2, 8))
        self.fleet.revive()

    def play(self, seconds: float) -> None:
        def repeat(index: int, actor: Callable[[random.Random], None]) -> None:
            rng = random.Random(f"{self.seed}/{index}")
            while self.now() < seconds:
                actor(rng)
                time.sleep(0.3)

        self.publish("tiny", b"tiny")
        self.publish("long", random.Random(self.seed).randbytes(LONG_TITLE))
        actors = [self.saboteur, self.watcher, *[self.publisher, self.downloader, self.revoker, self.outcast] * 2]
        actors.append(self.embargoer)
        with ThreadPoolExecutor(len(actors)) as pool:
            list(pool.map(repeat, itertools.count(), actors))

    def ask_every_edge(self) -> None:
        """With every fault undone, each edge must serve every released title, and refuse the rest and the revoked."""
        self.admin("status", "--json", "--wait", "60s")
        time.sleep(8)
        self.healed = True
        self.watcher(random.Random())
        asks = [(call.name, "customer") for call in self.confirmed("publish")]
        asks += [("tiny", call.console) for call in self.calls if call.verb == "revoke" and call.made]
        deadline = self.now() + ASKING_S

        def ask(edge: int) -> None:
            for name, console in asks:
                if self.now() > deadline:
                    self.calls.append(Call("get", deadline, self.now(), -1, stderr="too slow to ask", edge=edge))
                    return
                self.get(name, console, edge)

        with ThreadPoolExecutor(self.edges) as pool:
            list(pool.map(ask, range(self.edges)))

    def crowd_one_identity(self) -> None:
        """An edge keeps eight connections for an identity, and more than eight downloads must take turns."""
        with ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as pool:
            list(pool.map(lambda _: self.get("long", "household", 0, "--max-rate", "8Mbit"), range(DOWNLOADS_AT_ONCE)))

    def check(self) -> Findings:
        (self.folder / "history.jsonl").write_text("".join(json.dumps(asdict(call)) + "\n" for call in self.calls))
        (self.folder / "faults.txt").write_text("\n".join(self.faults) + "\n")
        findings = History(self.calls, self.edges).check()
        findings.note(f"{len(self.faults)} faults, seed {self.seed}")
        self.fleet.revive()
        for crash in self.fleet.crashes:
            findings.breach("hang-or-crash", crash)
        keys = list(self.fleet.folder.rglob("*.key"))
        secrets = [("a token", token) for token in self.tokens]
        secrets += [(str(key), secret_in(key)) for key in keys]
        check_leaks([*self.fleet.folder.rglob("*.log"), self.folder / "history.jsonl"], secrets, findings)
        check_private([*keys, *self.fleet.folder.glob("*/data/history")], findings)
        return findings


def main() -> int:
    parser = argparse.ArgumentParser(prog="auditor.drill", description=__doc__)
    parser.add_argument("binary", type=Path, help="the tidecast program")
    parser.add_argument("dir", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--edges", type=int, default=5, choices=range(3, 10))
    parser.add_argument("--seed", type=int, default=1, help="decides the faults and the files")
    parser.add_argument("--seconds", type=float, default=120, help="how long faults go on")
    arguments = parser.parse_args()
    folder = arguments.dir.resolve()
    folder.mkdir(parents=True)
    with closing(LocalFleet(arguments.binary.resolve(), folder / "fleet", arguments.edges)) as fleet:
        drill = Drill(fleet, folder, arguments.edges, arguments.seed)
        drill.play(arguments.seconds)
        drill.ask_every_edge()
        drill.crowd_one_identity()
        findings = drill.check()
    print(findings)
    return 1 if findings.counts else 0


if __name__ == "__main__":
    sys.exit(main())
