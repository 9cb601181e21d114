"""Downloads through libtidecast, as an application would, and compares all that it hands over with the true bytes."""

import ctypes as c
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .access import RENEWABLE, Download

STATUSES = {0: "OK", 5: "CANCELLED", 101: "BAD_TOKEN", 102: "TOKEN_EXPIRED", 104: "NOT_ENTITLED", 105: "REVOKED"}
PROGRESS, REFUSED = 0, 1
READ_LENGTH = 100_000
HUNG_S = 30


class Event(c.Structure):
    _fields_ = (
        *(("size", c.c_size_t), ("kind", c.c_int32), ("reason", c.c_int32), ("message", c.c_char_p)),
        *(("milliseconds", c.c_uint64), ("proven_bytes", c.c_uint64), ("total_bytes", c.c_uint64)),
    )


OnEvent = c.CFUNCTYPE(None, c.c_void_p, c.POINTER(Event))
Open = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_void_p, c.c_void_p)
Write = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_uint64, c.c_void_p, c.c_size_t)


class Options(c.Structure):
    _fields_ = (
        *(("size", c.c_size_t), ("name", c.c_char_p), ("token", c.c_char_p), ("expected_hash", c.c_void_p)),
        *(("on_event", OnEvent), ("context", c.c_void_p), ("unicast_only", c.c_uint64)),
    )


class Storage(c.Structure):
    _fields_ = (
        *(("size", c.c_size_t), ("context", c.c_void_p), ("open", Open), ("write", Write)),
        *(("confirm", c.c_void_p), ("finish", c.c_void_p)),
    )


class Run:
    """One download, which fills in `record`. With a `path` it goes to a file, which is read meanwhile."""

    def __init__(self, library: c.CDLL, record: Download, truth: bytes, now: Callable[[], float]) -> None:
        self.library, self.record, self.truth, self.now = library, record, truth, now
        self._client, self._download, self._file = c.c_void_p(), c.c_void_p(), c.c_void_p()
        self._written: dict[int, int] = {}
        self._proven = 0
        self._path: Path | None = None
        self._on_event = OnEvent(self._event)
        self.storage = Storage(c.sizeof(Storage), None, Open(lambda *_: 0), Write(self._write))
        self._thread = threading.Thread(target=self._run, daemon=True)

    def _call(self, name: str, *arguments: Any) -> None:
        if status := getattr(self.library, f"tidecast_{name}")(*arguments):
            raise RuntimeError(f"tidecast_{name} returned {status}")

    def start(self, profile: bytes, token: str, cap: int, path: Path | None = None) -> None:
        options = Options(c.sizeof(Options), self.record.title.encode(), token.encode(), None, self._on_event)
        self._call("client_new", profile, c.c_size_t(len(profile)), c.byref(self._client))
        self._call("client_set_cap", self._client, c.c_uint64(cap))
        self._call("download_new", self._client, c.byref(options), c.byref(self._download))
        if path:
            self._path = path
            self._call("file_open", bytes(path), c.byref(self._file))
        self.record.start = self.now()
        self._thread.start()

    def _run(self) -> None:
        if self._path:
            status = self.library.tidecast_download_to_file(self._download, self._file, None)
        else:
            status = self.library.tidecast_download_to_storage(self._download, c.byref(self.storage), None)
        self.record.end, self.record.status = self.now(), STATUSES.get(status, f"status {status}")

    def _event(self, _: int, pointer: Any) -> None:
        event = pointer.contents
        if event.kind == REFUSED:
            self.record.refusals.append((self.now(), event.milliseconds / 1000))
            if (reason := STATUSES.get(event.reason, "")) in RENEWABLE:
                self.record.token_refusals.append((self.now(), reason))
        elif event.kind == PROGRESS and event.proven_bytes > self._proven:
            self._proven = event.proven_bytes
            self.record.blocks.append(self.now())

    def _write(self, _: int, offset: int, data: int, length: int) -> int:
        if c.string_at(data, length) != self.truth[offset : offset + length]:
            self.record.wrong.append(f"other bytes were written at {offset}")
        if offset in self._written:
            self.record.wrong.append(f"the block at {offset} was written twice")
        self._written[offset] = length
        return 0

    def renew(self, token: str) -> None:
        self._call("download_renew_token", self._download, token.encode())
        self.record.renewals.append(self.now())

    def play(self, rng: random.Random, seconds: float) -> None:
        """For this long at most, keeps asking for other ranges first, as a game would, and reads them."""
        deadline = time.monotonic() + seconds
        while self._thread.is_alive() and time.monotonic() < deadline:
            offset = rng.randrange(len(self.truth))
            self._call("download_want", self._download, (c.c_uint64 * 2)(offset, offset + READ_LENGTH), c.c_size_t(1))
            self._thread.join(rng.uniform(0.1, 1))
            if self._path:
                self._read(offset)

    def _read(self, offset: int) -> None:
        buffer, copied = c.create_string_buffer(READ_LENGTH), c.c_size_t()
        self._call("file_read", self._file, c.c_uint64(offset), buffer, c.c_size_t(READ_LENGTH), c.byref(copied))
        if buffer.raw != self.truth[offset : offset + copied.value].ljust(READ_LENGTH, b"\0"):
            self.record.wrong.append(f"other bytes were read at {offset}")

    def finish(self) -> None:
        """Cancels it if it has not ended."""
        self._call("download_cancel", self._download)
        self._thread.join(HUNG_S)
        if self._thread.is_alive():
            self.record.end, self.record.status = self.now(), "HUNG"
            return
        progress = (c.c_uint64 * 6)(6 * 8)
        self._call("download_progress", self._download, progress)
        self.record.by_multicast = progress[3]
        self.library.tidecast_file_free(self._file)
        self.library.tidecast_download_free(self._download)
        self.library.tidecast_client_free(self._client)
        if self._path:
            self.record.whole = self._path.exists() and self._path.read_bytes() == self.truth
            for suffix in ("", ".partial", ".resume"):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)
        else:
            self.record.whole = sum(self._written.values()) == len(self.truth)
