"""Runs `tidecast gateway`, and compares what HTTP clients get from it with the true bytes."""

import contextlib
import http.client
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

from .access import Request

PORT = 4480
PATIENCE_S = 60


class Gateway:
    def __init__(self, binary: Path, folder: Path, profile: Path, token: str, store_size: int) -> None:
        self.log, self.store = folder / "gateway.log", folder / "store"
        (folder / "gateway.token").write_text(token)
        self._command: list[str | Path] = [
            binary,
            "gateway",
            "--profile",
            profile,
            "--token-file",
            folder / "gateway.token",
        ]
        self._command += ["--listen", f"127.0.0.1:{PORT}", "--store", self.store, "--store-size", f"{store_size}B"]
        self._command += ["--max-rate", "20Mbit"]
        self.start()

    def start(self) -> None:
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def kill(self) -> bool:
        """Returns whether it was still running."""
        running = self._process.poll() is None
        self._process.kill()
        self._process.wait()
        return running

    def damage(self, rng: random.Random) -> None:
        """Overwrites a few bytes of one file in the store, or cuts it short."""
        with contextlib.suppress(OSError, IndexError), rng.choice(sorted(self.store.glob("*/*"))).open("r+b") as file:
            file.seek(rng.randrange(file.seek(0, 2) + 1))
            file.truncate() if rng.random() < 0.3 else file.write(rng.randbytes(8))

    def ask(self, request: Request, truth: bytes, now: Callable[[], float], token: str = "") -> None:
        """Fills in the request, whose `wanted` is empty or FIRST-LAST."""
        if request.wanted:
            first, last = map(int, request.wanted.split("-"))
            truth = truth[first : last + 1]
        body = b""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT, timeout=PATIENCE_S)) as connection:
            try:
                headers = {"Range": f"bytes={request.wanted}"} if request.wanted else {}
                if token:
                    headers["Authorization"] = f"Bearer {token}"
                connection.request("GET", f"/{request.title}", headers=headers)
                response = connection.getresponse()
                request.status, request.answered = response.status, now()
                while part := response.read1():
                    body += part
                    request.parts.append(now())
                request.cut_off = bool(response.length)
            except (OSError, http.client.HTTPException):
                request.cut_off = True
        request.end = now()
        request.true, request.whole = truth.startswith(body), body == truth
