"""Records the requests that consoles make by their key passes, and judges the answers (see pass_drill.py)."""

import ctypes
import socket
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from .access import LOCKOUT_S, SILENCE_S, SLACK_S
from .findings import Findings

REQUEST, ANSWER = (bytes.fromhex("c01a1a1a1a0000") + mark for mark in (b"p?", b"p!"))
LONGEST_REFUSAL = len(ANSWER) + 16 + 31
"""Answers are sealed, but a key or a ticket takes at least 32 bytes beside the cipher's tag."""
COMMIT_S = 5
"""For a ban to reach the fleet."""
PROGRESS_S = 2
"""How often `get` shows its progress."""
REPLAY_S = 60
COPIER = "127.0.0.60"
ETH_P_ALL, ETH_P_IP, SO_ATTACH_FILTER = 3, 0x800, 26


@dataclass
class Exchange:
    """A request, and the length of the longest answer to it. The drill itself sends the copies."""

    request: bytes
    made: float
    sent: float
    answer: int = 0

    def is_granted(self) -> bool:
        return self.answer > LONGEST_REFUSAL


@dataclass
class Holder:
    """A console with no place at an edge. It must be served until `banned`, and not afterwards."""

    name: str
    banned: float = 0
    own: list[Exchange] = field(default_factory=list)
    copies: list[Exchange] = field(default_factory=list)


def check_holder(holder: Holder, since: float, gains: list[float], findings: Findings) -> None:
    """From `since` it had no place. `gains` are the times at which its progress rose."""
    name, exchanges = holder.name, holder.own + holder.copies
    if not any(it.is_granted() and since < it.sent < holder.banned for it in holder.own):
        findings.breach("void-run", f"{name} did not live by its pass")
        return
    if not any(it.sent > holder.banned + COMMIT_S for it in exchanges):
        findings.breach("void-run", f"{name}'s pass was not shown after its ban")
    lasted = max(it.sent for it in exchanges if it.is_granted()) - holder.banned
    if lasted > COMMIT_S:
        findings.breach("pass-outlives-ban", f"{name}'s pass was honoured {lasted:.1f} s after its ban")
    marks = [since, *(at for at in gains if since < at < holder.banned), holder.banned]
    wait = max(later - earlier for earlier, later in pairwise(marks))
    if wait > SILENCE_S:
        findings.breach("holder-stalled", f"{name} gained nothing for {wait:.1f} s")
    if (gained := max(gains, default=0) - holder.banned) > LOCKOUT_S + SLACK_S + PROGRESS_S:
        findings.breach("served-while-banned", f"{name}'s download went on for {gained:.1f} s after its ban")
    for it in exchanges:
        if it.answer > len(it.request):
            findings.breach("long-answer", f"{name} got {it.answer} bytes for {len(it.request)}")
        if it.answer and it.sent - it.made > REPLAY_S:
            findings.breach("old-replay", f"{name}'s request was answered after {it.sent - it.made:.0f} s")
    findings.note(
        f"{name}: {len(holder.own)} requests and {len(holder.copies)} copies, "
        f"last honoured at {lasted:+.1f} s from its ban, last gained at {gained:+.1f} s, waited {wait:.1f} s at most"
    )


def ports_of(pid: int) -> set[int]:
    """Its UDP ports."""
    opened = set()
    for path in Path(f"/proc/{pid}/fd").glob("*"):
        with suppress(OSError):
            opened.add(str(path.readlink()))
    rows = [line.split() for name in ("udp", "udp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    return {int(row[1].rpartition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in opened}


def keep_only_passes(packets: socket.socket) -> None:
    """Has the kernel test the first four bytes of each UDP payload, as Python would fall behind the channels."""
    load, jump_if_equal, keep, start = 0x20, 0x15, 0x06, int.from_bytes(REQUEST[:4])
    steps = [(load, 0, 0, 28), (jump_if_equal, 2, 0, start), (load, 0, 0, 48), (jump_if_equal, 0, 1, start)]
    steps += [(keep, 0, 0, 65536), (keep, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    packets.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program)))


class Sniffer:
    """Adds what crosses the loopback interface to the `own` exchanges of these holders, which go by process."""

    def __init__(self, holders: dict[int, Holder]) -> None:
        self._holders = holders
        self._by_port: dict[int, Holder] = {}
        self._awaited: dict[tuple[int, bytes], list[Exchange]] = {}
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
        keep_only_passes(self._socket)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        while True:
            packet, (_, protocol, direction, *_) = self._socket.recvfrom(65536)
            is_ipv4 = protocol == ETH_P_IP
            datagram = packet[20 if is_ipv4 else 40 :]
            if direction == socket.PACKET_OUTGOING or not datagram.startswith((REQUEST, ANSWER), 8):
                continue
            source, destination = (packet[12:16], packet[16:20]) if is_ipv4 else (packet[8:24], packet[24:40])
            if source == socket.inet_aton(COPIER):
                continue
            if datagram.startswith(REQUEST, 8):
                self._hear_request(int.from_bytes(datagram[:2]), destination, datagram[8:])
            else:
                self._hear_answer(int.from_bytes(datagram[2:4]), source, len(datagram) - 8)

    def _hear_request(self, port: int, edge: bytes, request: bytes) -> None:
        if port not in self._by_port:
            self._by_port |= {port: holder for pid, holder in self._holders.items() for port in ports_of(pid)}
        if holder := self._by_port.get(port):
            holder.own.append(exchange := Exchange(request, time.monotonic(), time.monotonic()))
            self._awaited.setdefault((port, edge), []).append(exchange)

    def _hear_answer(self, port: int, edge: bytes, length: int) -> None:
        """An answer does not show its request, so it goes to the longest of the last second that has none yet."""
        asked = self._awaited.get((port, edge), [])
        awaited = [it for it in asked if not it.answer and it.sent > asked[-1].sent - 1] or asked[-1:]
        if awaited:
            exchange = max(reversed(awaited), key=lambda it: len(it.request))
            exchange.answer = max(exchange.answer, length)


def send_copy(original: Exchange, edge: tuple[str, int]) -> Exchange:
    copy = Exchange(original.request, original.made, time.monotonic())
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender, suppress(OSError):
        sender.bind((COPIER, 0))
        sender.settimeout(0.3)
        sender.connect(edge)
        sender.send(copy.request)
        answer = sender.recv(65536)
        copy.answer = len(answer) if answer.startswith(ANSWER) else 0
    return copy
