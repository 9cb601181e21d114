"""python -m auditor.sdk_drill BINARY LIBRARY DIR: tries tokens, certificates and a restore under faults."""

import argparse
import base64
import ctypes
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import asdict
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .access import LOCKOUT_S, Download, Request, check_access
from .c_library import Run
from .findings import Findings
from .gateway import Gateway
from .history import Call
from .kernel_fleet import NAME, KernelFleet
from .leaks import check_leaks, check_private

# At SLOW, `long` takes 64 s, so it outlasts every lockout.
SIZES = {"tiny": 1, "rented": 2_000, "small": 300_001, "medium": 3_000_000, "other": 5_000_017, "long": 24_000_000}
SLOW, FAST = 3_000_000, 20_000_000
SERVED_BY_GATEWAY = ["tiny", "small", "medium", "other"]
STORE_SIZE = 7_000_000
PLATFORM = "red"
HUNG_S = 120
RENTED_S = 10


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class SdkDrill:
    def __init__(self, fleet: KernelFleet, library: Path, folder: Path, seed: int) -> None:
        self.fleet, self.library, self.folder, self.seed = fleet, ctypes.CDLL(str(library)), folder, seed
        self.titles = {name: random.Random(f"{seed}/{name}").randbytes(size) for name, size in SIZES.items()}
        self.calls: list[Call] = []
        self.downloads: list[Download] = []
        self.requests: list[Request] = []
        self.faults: list[str] = []
        self.keys: dict[str, Ed25519PrivateKey] = {}
        self.tokens: list[str] = []
        self.healed = False
        self._began, self._serial = time.time(), itertools.count()
        self.admin("status", "--wait", "60s")
        for name, data in self.titles.items():
            (folder / name).write_bytes(data)
            self.admin("publish", folder / name, "--name", name)
        self.key = self.add_key()
        token = self.token(Download("", f"{PLATFORM}/den", self.key), SERVED_BY_GATEWAY)
        self.gateway = Gateway(fleet.binary, folder, fleet.folder / "console.toml", token, STORE_SIZE)

    def now(self) -> float:
        return time.time() - self._began

    def admin(self, verb: str, *arguments: str | Path, folder: Path | None = None, console: str = "") -> Call:
        call = Call(verb, self.now(), 0, -1, stderr="hung", console=console, healed=self.healed)
        command = [self.fleet.binary, *verb.split(), "--fleet", folder or self.fleet.folder, *arguments]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=HUNG_S)
            call.code, call.stdout, call.stderr = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            pass
        call.end = self.now()
        self.calls.append(call)
        return call

    def add_key(self) -> str:
        """Returns a new key's fingerprint, or nothing if the fleet did not confirm it."""
        key, path = Ed25519PrivateKey.generate(), self.folder / f"login-{next(self._serial)}.pem"
        path.write_bytes(key.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo))
        if not (call := self.admin("token-key add", path, "--platform", PLATFORM)).ok:
            return ""
        self.keys[call.stdout.split()[-1]] = key
        return call.stdout.split()[-1]

    def token(self, download: Download, titles: list[str], seconds: int = 3600) -> str:
        """Signs a JWT as a login service would, and notes its expiry."""
        expires = int(time.time()) + seconds
        download.expires = expires - self._began
        claims = {"sub": download.console.partition("/")[2], "aud": "tidecast", "exp": expires, "titles": titles}
        signed = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
        self.tokens.append(encode(self.keys[download.key].sign(signed.encode())))
        return f"{signed}.{self.tokens[-1]}"

    def console(self, title: str, key: str = "", name: str = "") -> Download:
        return Download(title, name or f"{PLATFORM}/console-{next(self._serial)}", key or self.key, healed=self.healed)

    def start(self, rng: random.Random, download: Download, seconds: int = 3600, address: str = "") -> Run:
        """Starts it by the fleet's host name, which leads to both families, or by one edge's address."""
        token = self.token(download, [download.title if download.entitled else "another"], seconds)
        run = Run(self.library, download, self.titles[download.title], self.now)
        path = self.folder / f"copy-{next(self._serial)}" if rng.random() < 0.5 else None
        profile = self.fleet.profile(address or NAME)
        if not address and rng.random() < 0.7:
            profile = profile.replace(b"edges = [", f'edges = ["{rng.choice(self.fleet.ipv4)}:4433", '.encode())
        run.start(profile, token, SLOW if download.title == "long" else FAST, path)
        self.downloads.append(download)
        return run

    def fetch(self, rng: random.Random, download: Download, patience: float, seconds: int = 3600, to: str = "") -> None:
        run = self.start(rng, download, seconds, to)
        run.play(rng, patience)
        run.finish()

    def customer(self, rng: random.Random) -> None:
        self.fetch(rng, self.console(rng.choice(["small", "medium", "other"])), 60)

    def chancer(self, rng: random.Random) -> None:
        """Asks with a token for another title, and with one that has expired."""
        download = self.console("tiny")
        download.entitled = False
        self.fetch(rng, download, 10)
        self.fetch(rng, self.console("tiny"), 10, seconds=-2)

    def latecomer(self, rng: random.Random) -> None:
        """Begins with a token that has expired, and outlasts the library's 30 s wait for another."""
        self.fetch(rng, self.console("tiny"), 50, seconds=-2)

    def expirer(self, rng: random.Random) -> None:
        self.fetch(rng, self.console("long"), 45, seconds=rng.randint(3, 6))

    def renewer(self, rng: random.Random) -> None:
        """Each token outlasts the longest fault by a little, and is renewed in time."""
        download = self.console("long")
        run = self.start(rng, download, 20)
        for _ in range(12):
            run.play(rng, 3)
            run.renew(self.token(download, ["long"], 20))
        run.finish()

    def lock_out(self, rng: random.Random, download: Download, ban: Callable[[], object]) -> None:
        """Bans a download that is under way, and then asks again."""
        run = self.start(rng, download)
        run.play(rng, rng.uniform(2, 5))
        ban()
        self.fetch(rng, self.console("tiny", download.key, download.console), 5)
        run.play(rng, 22)
        run.finish()

    def key_remover(self, rng: random.Random) -> None:
        def remove() -> None:
            self.admin("token-key remove", key).name = key

        if key := self.add_key():
            # An edge that is cut off can't know the new key, so wait until the fault of the moment has ended.
            time.sleep(15)
            self.lock_out(rng, self.console("long", key), remove)

    def revoker(self, rng: random.Random) -> None:
        download = self.console("long")
        self.lock_out(rng, download, lambda: self.admin("revoke", download.console, console=download.console))
        if rng.random() < 0.5:
            self.admin("unrevoke", download.console, console=download.console)

    def certifier(self, rng: random.Random) -> None:
        """Renews the edges' certificates and revokes the old ones. Then it revokes an admin, who tries a change."""
        self.admin("certificate renew", *(f"edge-{edge}" for edge in self.fleet.edges))
        self.admin("certificate revoke", "--superseded")
        name = f"temp{next(self._serial)}"
        issued = self.admin("certificate issue-admin", name, "--dir", self.folder / name)
        if issued.ok and self.admin("certificate revoke", f"admin-{name}").ok:
            self.try_as(name)
        time.sleep(rng.uniform(0, 5))

    def try_as(self, admin: str) -> None:
        """Uses a copy of the folder, since a folder that has learnt of its revocation does not even ask."""
        copy = shutil.copytree(self.folder / admin, self.folder / f"thief-{next(self._serial)}")
        call = self.admin("reschedule", "tiny", "--release-in", "0s", folder=copy)
        call.verb, call.name = "revoked admin", admin

    def ask_gateway(self, title: str, wanted: str = "") -> None:
        request = Request(title, wanted, self.now(), entitled=title in SERVED_BY_GATEWAY, healed=self.healed)
        self.gateway.ask(request, self.titles[title], self.now)
        self.requests.append(request)

    def rent(self, client: Download, seconds: int, ban: Callable[[], object]) -> None:
        """Keeps reading a title that the gateway's own token does not allow, until well after its lockout."""
        token = self.token(client, [client.title], seconds)

        def ban_and_wait() -> None:
            time.sleep(RENTED_S)
            ban()
            time.sleep(LOCKOUT_S + 5)

        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(ban_and_wait)
            while not waiting.done():
                request = Request(client.title, "", self.now(), 0, client.console, client.key, client.expires)
                self.gateway.ask(request, self.titles[client.title], self.now, token)
                self.requests.append(request)
                time.sleep(0.5)
            waiting.result()

    def expiring_renter(self, rng: random.Random) -> None:
        self.rent(self.console("rented"), RENTED_S, lambda: None)

    def revoked_renter(self, rng: random.Random) -> None:
        client = self.console("rented")
        self.rent(client, 3600, lambda: self.admin("revoke", client.console, console=client.console))

    def browser(self, rng: random.Random) -> None:
        title = rng.choice(list(SIZES))
        first, last = sorted(rng.randrange(SIZES[title]) for _ in range(2))
        self.ask_gateway(title, rng.choice(["", f"{first}-{last}"]))

    def gateway_saboteur(self, rng: random.Random) -> None:
        time.sleep(rng.uniform(2, 8))
        self.gateway.damage(rng)
        if rng.random() < 0.4:
            self.kill_gateway()
            self.gateway.start()

    def kill_gateway(self) -> None:
        if not self.gateway.kill():
            self.fleet.crashes.append("the gateway ended by itself")

    def saboteur(self, rng: random.Random) -> None:
        """One edge always runs, so promise 3 always applies."""
        edges = self.fleet.edges
        hit = rng.sample(edges, rng.choice([1, 1, len(edges) // 2, len(edges) // 2 + 1]))
        fault, length = rng.choice(["kill", "pause", "cut off"]), rng.choice([0.2, 2, 6, 12])
        self.faults.append(f"{self.now():.2f} s: {fault} {hit} for {length} s")
        do: dict[str, tuple[Callable[[int], None], Callable[[int], None]]] = {
            "kill": (self.fleet.kill, self.fleet.restart),
            "pause": (lambda it: self.fleet.send(it, signal.SIGSTOP), lambda it: self.fleet.send(it, signal.SIGCONT)),
            "cut off": (self.fleet.cut_off, lambda _: self.fleet.heal()),
        }
        for step, pause in zip(do[fault], (length, rng.uniform(3, 8)), strict=True):
            for edge in hit:
                step(edge)
            time.sleep(pause)

    def play(self, seconds: float) -> None:
        def repeat(index: int, actor: Callable[[random.Random], None]) -> None:
            rng = random.Random(f"{self.seed}/{index}")
            while self.now() < deadline:
                actor(rng)
                time.sleep(0.3)

        self.admin("status", "--wait", "60s")
        self.fleet.back_up(0)
        deadline = self.now() + seconds
        actors = [self.saboteur, self.gateway_saboteur, self.certifier, self.chancer, self.latecomer, self.renewer]
        actors += [self.customer, self.expirer, self.key_remover, self.revoker, self.browser] * 2
        actors += [self.expiring_renter, self.revoked_renter]
        with ThreadPoolExecutor(len(actors)) as pool:
            list(pool.map(repeat, itertools.count(), actors))

    def ask_every_edge(self) -> None:
        """Each edge, in one family or the other, is asked by a newcomer and by everyone who was ever banned."""
        asks = [("", "")] + [("", call.console) for call in self.calls if call.verb == "revoke" and call.made]
        asks += [(call.name, "") for call in self.calls if call.verb == "token-key remove" and call.made]

        def ask(edge: int) -> None:
            rng = random.Random(f"{self.seed}/{edge}")
            for key, name in asks:
                address = rng.choice([self.fleet.ipv4, self.fleet.ipv6])[edge]
                self.fetch(rng, self.console("tiny", key, name), 15 if self.healed else 1, to=address)

        with ThreadPoolExecutor(len(self.fleet.edges)) as pool:
            list(pool.map(ask, self.fleet.edges))

    def settle(self) -> None:
        self.healed = True
        self.admin("status", "--wait", "60s")
        time.sleep(20)
        self.ask_every_edge()
        for title in SIZES:
            # Damage that is found in the store may cut one response short, and must then be mended.
            self.healed = False
            self.ask_gateway(title)
            self.healed = True
            self.ask_gateway(title)

    def restore(self) -> None:
        """Goes back to the backup, which is older than every ban. No ban may lapse, even for a moment."""
        self.healed = False
        self.fleet.restore()
        self.ask_every_edge()
        self.healed = True
        self.admin("status", "--wait", "60s")
        self.ask_every_edge()
        for call in [call for call in self.calls if call.verb == "revoked admin"][-1:]:
            self.try_as(call.name)

    def check(self) -> Findings:
        for name, record in (("calls", self.calls), ("downloads", self.downloads), ("requests", self.requests)):
            (self.folder / f"{name}.jsonl").write_text("".join(json.dumps(asdict(row)) + "\n" for row in record))
        (self.folder / "faults.txt").write_text("\n".join(self.faults) + "\n")
        findings = check_access(self.downloads, self.requests, self.calls)
        findings.note(f"{len(self.faults)} faults, seed {self.seed}")
        for edge in self.fleet.edges:
            self.fleet.kill(edge)
        self.kill_gateway()
        for crash in self.fleet.crashes:
            findings.breach("hang-or-crash", crash)
        secrets = [("a token", signature.encode()) for signature in self.tokens]
        check_leaks([*self.folder.rglob("*.log"), self.folder / "calls.jsonl"], secrets, findings)
        check_private([*self.folder.rglob("*.key"), *self.folder.rglob("renewed.pem")], findings)
        return findings


def main() -> int:
    parser = argparse.ArgumentParser(prog="auditor.sdk_drill", description=__doc__)
    parser.add_argument("binary", type=Path, help="the tidecast program")
    parser.add_argument("library", type=Path, help="libtidecast.so")
    parser.add_argument("dir", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--edges", type=int, default=3, choices=range(3, 10))
    parser.add_argument("--seed", type=int, default=1, help="decides the faults and the files")
    parser.add_argument("--seconds", type=float, default=100, help="how long faults go on")
    arguments = parser.parse_args()
    folder = arguments.dir.resolve()
    folder.mkdir(parents=True)
    with closing(KernelFleet(arguments.binary.resolve(), folder / "fleet", arguments.edges)) as fleet:
        drill = SdkDrill(fleet, arguments.library.resolve(), folder, arguments.seed)
        try:
            drill.play(arguments.seconds)
            drill.settle()
            drill.restore()
            findings = drill.check()
        finally:
            drill.gateway.kill()
    print(findings)
    return 1 if findings.counts else 0


if __name__ == "__main__":
    sys.exit(main())
