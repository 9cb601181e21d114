"""A mirror that records what players ask and can misbehave, and the checks of that record (see mirror_drill.py)."""

import re
import ssl
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .findings import Findings

HOST, PORT = "127.0.0.70", 8443
RETURN_S = 18 + 2
"""A player asks the fleet at most 18 s apart, and the rest is for the answer."""
BURST_BYTES = 512 << 10
"""The mirror sees what it has written, and so counts what is still in the sockets' buffers."""


@dataclass
class Response:
    path: str
    status: int
    body: bytes
    whole: bytes
    content_range: str = ""
    cut_at: int | None = None


Fault = Callable[[Response], None]


@dataclass(frozen=True)
class Request:
    at: float
    path: str
    length: int


@dataclass(frozen=True)
class Outage:
    """No majority of the edges served from `start` to `end`."""

    start: float
    end: float


def check_refused(player: str, requests: list[Request], findings: Findings) -> None:
    if requests:
        findings.breach("refused-at-mirror", f"{player} asked the mirror for {requests[0].path}")


def check_times(player: str, requests: list[Request], outages: list[Outage], wait: float, findings: Findings) -> None:
    for request in requests:
        if not any(it.start + wait <= request.at <= it.end + RETURN_S for it in outages):
            findings.breach("mirror-without-outage", f"{player} asked for {request.path} at {request.at:.1f}")


def check_rate(player: str, requests: list[Request], bits_per_s: float, findings: Findings) -> None:
    """Each request waits for the rate, so its own bytes are not yet counted."""
    taken = 0
    for request in requests:
        seconds = request.at - requests[0].at
        if taken > seconds * bits_per_s / 8 + BURST_BYTES:
            findings.breach("over-allowance", f"{player} took {taken} bytes in {seconds:.1f} s")
            return
        taken += request.length


def check_public(public: Path, secret: dict[str, bytes], released: bytes, findings: Findings) -> None:
    """These bytes are random, so no compression can hide them."""
    files = [path.read_bytes() for path in public.rglob("*") if path.is_file()]

    def has_some_of(data: bytes) -> bool:
        return any(data[at : at + 32] in file for at in range(0, len(data) - 32, 50_000) for file in files)

    if not has_some_of(released):
        findings.breach("void-run", "the search does not find even a released build")
    for name in (name for name, data in secret.items() if has_some_of(data)):
        findings.breach("embargo-broken", f"the public folder has plain bytes of {name}")


def certify(folder: Path) -> ssl.SSLContext:
    """Makes `ca.pem`, and the mirror's certificate under it."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj"
    uses = f"-addext subjectAltName=IP:{HOST} -addext basicConstraints=CA:FALSE"
    for line in (
        f"{new} /CN=authority -keyout ca.key -out ca.pem",
        f"{new} /CN=mirror {uses} -CA ca.pem -CAkey ca.key -keyout mirror.key -out mirror.pem",
    ):
        subprocess.run(line.split(), cwd=folder, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / "mirror.pem", folder / "mirror.key")
    return tls


class Mirror:
    """Serves a public folder to each player under their own name."""

    def __init__(self, public: Path, tls: ssl.SSLContext) -> None:
        self.public = public
        self.requests: dict[str, list[Request]] = defaultdict(list)
        self.faults: dict[str, Fault] = {}
        mirror = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with suppress(OSError):
                    super().handle()

            def do_GET(self) -> None:
                response = mirror.answer(self.path, self.headers["Range"] or "")
                self.send_response_only(response.status)
                self.send_header("Content-Length", str(len(response.body)))
                if response.status == 206:
                    self.send_header("Content-Range", response.content_range)
                self.end_headers()
                self.wfile.write(response.body[: response.cut_at])
                self.close_connection = response.cut_at is not None

        ThreadingHTTPServer.request_queue_size = 128
        server = ThreadingHTTPServer((HOST, PORT), Handler)
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def answer(self, url: str, wanted: str) -> Response:
        _, player, path = url.split("/", 2)
        file = self.public / path
        whole = file.read_bytes() if file.is_file() else b""
        response = Response(path, 200 if file.is_file() else 404, whole, whole)
        if whole and (span := re.fullmatch(r"bytes=(\d+)-(\d*)", wanted)):
            first, last = int(span[1]), min(int(span[2] or len(whole)), len(whole) - 1)
            response = Response(path, 206, whole[first : last + 1], whole, f"bytes {first}-{last}/{len(whole)}")
        self.requests[player].append(Request(time.monotonic(), path, len(response.body)))
        if fault := self.faults.get(player):
            fault(response)
        return response
