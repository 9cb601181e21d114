"""Keeps consoles' tickets and a relay's key, and goes on using them after each ban. It needs namespaces of its own."""

import json
import random
import ssl
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPException, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .access import LOCKOUT_S, SLACK_S
from .drills import Drill, main
from .findings import Findings
from .kernel_fleet import KernelFleet
from .leaks import check_leaks, check_private

RELAY, CACHE, PORT = "127.0.0.50", "127.0.0.51", 4433
TITLE_BYTES = 8 << 20
SAMPLE_BYTES = 4096
TOKEN_S = 12
LINKS = """
[[link]]
name = "backbone"
rate = "1Gbit"
[[link]]
name = "street"
parent = "backbone"
rate = "1Gbit"
prefixes = ["127.0.0.0/8"]
"""


@dataclass
class Holdout:
    """Whoever has the tickets for one title. It must get nothing some time after `banned`."""

    title: str
    banned: float = 0
    served: list[float] = field(default_factory=list)


def check_holdout(holdout: Holdout, findings: Findings) -> None:
    if not any(holdout.banned - 2 * SLACK_S < at for at in holdout.served):
        findings.breach("void-run", f"the tickets for {holdout.title} did not work until its ban")
        return
    lasted = max(holdout.served) - holdout.banned
    findings.note(f"{holdout.title}: served for {lasted:.1f} s after its ban")
    if lasted > LOCKOUT_S + SLACK_S:
        findings.breach("served-while-banned", f"{holdout.title} was served for {lasted:.1f} s after its ban")


def ask_relay(path: str, fields: dict[str, str]) -> tuple[int, bytes]:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    relay = HTTPSConnection(RELAY, PORT, timeout=5, source_address=(CACHE, 0), context=tls)
    with suppress(OSError, HTTPException), closing(relay):
        relay.request("GET", path, headers=fields)
        response = relay.getresponse()
        return response.status, response.read()
    return 502, b""


def secret_of(key: Path) -> bytes:
    """The archive's key is in hex, and the others are in PEM."""
    return bytes.fromhex(key.read_text()) if key.name == "archive.key" else signing_key(key).private_bytes_raw()


def signing_key(path: Path) -> Ed25519PrivateKey:
    key = load_pem_private_key(path.read_bytes(), None)
    assert isinstance(key, Ed25519PrivateKey)
    return key


class RelayBench(Drill):
    """A fleet with a relay, which has each holdout's title as `own/NAME`, and a cache that keeps every ticket."""

    def __init__(self, fleet: KernelFleet, stack: ExitStack, names: tuple[str, ...], title_bytes: int) -> None:
        super().__init__(fleet, stack)
        self.holdouts = {name: Holdout(name) for name in names}
        self.titles = {name: random.Random(name).randbytes(title_bytes) for name in (*names, "embargoed")}
        self.hashes = {name: blake3(data).hexdigest() for name, data in self.titles.items()}
        # Each ticket, and the path with which it was seen.
        self.tickets: dict[str, str] = {}
        self.map = ""

    def set_up(self) -> None:
        self.run("status --fleet fleet --wait 60s")
        for name, data in {**{f"own/{name}": data for name, data in self.titles.items()}, "other": b"other"}.items():
            (self.folder / "object").write_bytes(data)
            self.run(f"publish --fleet fleet object --name {name}" + " --release-in 1h" * (name == "own/embargoed"))
        place = "--rate 1Gbit --size 1GB --address"
        relay = self.run(f"init-relay --fleet fleet relay --link backbone {place} {RELAY}:{PORT} --out relay")
        cache = self.run(f"init-cache cache --origin relay/relay.toml --link street {place} {CACHE}:{PORT} --out cache")
        self.map = f'{LINKS}{relay.stdout}title_prefix = "own/"\n{cache.stdout}'
        self.set_map(self.map)
        self.start("relay --config relay/relay.toml")
        self.start_cache()
        self.wait_for_relay()

    def wait_for_relay(self) -> None:
        for _ in range(60):
            time.sleep(2)
            status = json.loads(self.run("status --fleet fleet --json", check=False).stdout)
            if len(status["relays"][0]["titles"]) == len(self.titles):
                return
        raise RuntimeError("the relay did not fill")

    def start_cache(self) -> None:
        tickets = self.tickets

        class Forwarder(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with suppress(OSError):
                    super().handle()

            def do_GET(self) -> None:
                # Edges check that a cache works with a request that has no ticket.
                if ticket := self.headers["Authorization"]:
                    tickets[ticket] = self.path
                status, body = ask_relay(self.path, dict(self.headers))
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.folder / "cache/cache.crt", self.folder / "cache/cache.key")
        server = ThreadingHTTPServer((CACHE, PORT), Forwarder)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def tickets_to_show(self) -> list[tuple[str, str]]:
        return list(self.tickets.items())

    def show_tickets(self, seconds: float) -> None:
        """Asks for the start of each title, with the tickets that have been seen."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for ticket, seen in self.tickets_to_show():
                name = next(name for name, digest in self.hashes.items() if digest in seen)
                path, asked = seen.rpartition("/")[0] + "/0", time.monotonic()
                fields = {"Authorization": ticket, "Range": f"bytes=0-{SAMPLE_BYTES - 1}"}
                if body := ask_relay(path, fields)[1]:
                    self.holdouts[name].served.append(asked)
                    if body != self.titles[name][:SAMPLE_BYTES]:
                        self.findings.breach("wrong-byte", f"the relay sent other bytes for {path}")
                if ask_relay(path.replace(self.hashes[name], self.hashes["embargoed"]), fields)[1]:
                    self.findings.breach("served-while-banned", f"a ticket for {name} got an embargoed title")
            time.sleep(0.3)


class RelayDrill(RelayBench):
    def gets_with_key(self, key_file: str, title: str) -> bool:
        key = signing_key(self.folder / key_file)
        signature = key.sign(b"tidecast relay credential 1")
        (self.folder / "stolen").write_text(f"relay-1:{key.public_key().public_bytes_raw().hex()}:{signature.hex()}")
        (self.folder / "loot").unlink(missing_ok=True)
        return not self.run(f"get --profile fleet/console.toml --token-file stolen {title} -o loot", False).returncode

    def steal(self) -> None:
        if not self.gets_with_key("relay/relay.key", "own/embargoed"):
            self.findings.breach("void-run", "the relay's key does not get its own title")
        loot = {
            "a relay's key got a title outside its prefix": self.gets_with_key("relay/relay.key", "other"),
            "a cache's key got a title": self.gets_with_key("cache/cache.key", "own/embargoed"),
        }
        self.set_map(LINKS)
        loot["a key got a title after the map dropped it"] = self.gets_with_key("relay/relay.key", "own/embargoed")
        # The fleet forgets a relay once that has been silent for a moment.
        time.sleep(5)
        self.set_map(self.map)
        self.wait_for_relay()
        for what in filter(loot.__getitem__, loot):
            self.findings.breach("served-while-banned", what)
        own_key, keys = self.folder / "relay/relay.key", self.fleet.folder.rglob("*.key")
        files = [path for path in self.folder.glob("relay/**/*") if path.is_file() and path != own_key]
        check_leaks(files, [(str(path), secret_of(path)) for path in keys], self.findings)
        check_private([own_key, self.folder / "cache/cache.key"], self.findings)

    def ban(self) -> None:
        (self.folder / "ipv4.toml").write_bytes(self.fleet.profile(self.fleet.ipv4[0]))
        for name in self.holdouts:
            life = TOKEN_S if name == "expired" else 3600
            self.holdouts[name].banned = time.monotonic() + life
            (self.folder / name).write_text(self.run(f"token --fleet fleet {name} --valid-for {life}s").stdout)
            options = f"--token-file {name} --unicast-only --max-rate 500kbit -o {name}.copy"
            self.start(f"get --profile ipv4.toml own/{name} {options}")
        self.show_tickets(TOKEN_S)
        for name, line in {
            "revoked": "revoke --fleet fleet revoked",
            "withdrawn": "withdraw --fleet fleet own/withdrawn",
            "put-off": "reschedule --fleet fleet own/put-off --release-in 1h",
        }.items():
            self.holdouts[name].banned = time.monotonic()
            self.start(line)
        self.show_tickets(LOCKOUT_S + 5)
        self.holdouts["fleet-dead"].banned = time.monotonic()
        self.fleet.close()
        self.show_tickets(LOCKOUT_S + 5)
        for holdout in self.holdouts.values():
            check_holdout(holdout, self.findings)


def play(fleet: KernelFleet, stack: ExitStack) -> Findings:
    drill = RelayDrill(fleet, stack, ("revoked", "expired", "withdrawn", "put-off", "fleet-dead"), TITLE_BYTES)
    drill.set_up()
    drill.steal()
    drill.ban()
    return drill.findings


if __name__ == "__main__":
    sys.exit(main(__doc__, play))
