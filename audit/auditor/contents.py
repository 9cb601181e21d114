"""Promises 1 and 2 on the wire: what each packet holds."""

from collections import defaultdict
from dataclasses import dataclass, field

from blake3 import blake3

from . import frames
from .coding import BLOCK_SIZES, USABLE_SYMBOLS, Coder, symbol_of
from .companions import Companions, is_companion
from .findings import Findings
from .keys import Key, Opened

Place = tuple[int, int]
"""A stream ID, and the offset of a block in that stream."""


def digest(data: bytes) -> bytes:
    return blake3(data).digest(12)


def stream_id_of(data: bytes) -> int:
    return int.from_bytes(blake3(data).digest(4)) & 0x3FFFFFFF | 3


@dataclass
class StreamSeen:
    pieces: dict[int, bytes] = field(default_factory=dict)
    ends: set[int] = field(default_factory=set)
    reach_in_block: int = 0

    def whole(self) -> bytes | None:
        """The object, if every byte of it went by."""
        data = bytearray()
        for offset, piece in sorted(self.pieces.items()):
            if offset > len(data):
                return None
            data += piece[len(data) - offset :]
        return bytes(data) if len(data) in self.ends else None


class Contents:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._sealed: dict[bytes, dict[int, bytes]] = defaultdict(dict)
        self._streams: dict[int, StreamSeen] = defaultdict(StreamSeen)
        self._places: dict[tuple[bytes, int], Place] = {}
        self._coded: list[tuple[Key, int, bytes]] = []
        self._companions = Companions(findings)
        self.repeats = 0

    def add(self, opened: Opened, packet: bytes, at: float) -> None:
        key, number = opened.key, opened.number
        sealed, content = self._sealed[key.secret], digest(packet)
        if number in sealed:
            if sealed[number] == content:
                self.repeats += 1
                return
            self._findings.breach("nonce-reuse", f"{key} number {number} has a second content at {at:.3f}")
        sealed[number] = content
        is_in_phase = opened.first_byte == 0x43 + key.sequence % 2 * 4
        if is_in_phase and is_companion(opened.frames):
            self._companions.add(opened.frames, f"{key} number {number}")
            return
        symbol = frames.parse(opened.frames)
        if symbol is None or not is_in_phase or number % 256 >= USABLE_SYMBOLS:
            self._findings.breach("malformed-packet", f"{key} number {number} at {at:.3f}")
            return
        if symbol.stream:
            self._add_stream(key, number, symbol.stream, symbol.data)
        if not symbol.stream or symbol.stream.length < len(symbol.data):
            self._coded.append((key, number, digest(symbol.data)))

    def _add_stream(self, key: Key, number: int, frame: frames.Stream, symbol: bytes) -> None:
        stream, data = self._streams[frame.stream_id], symbol[: frame.length]
        if stream.pieces.setdefault(frame.offset, data) != data:
            self._findings.breach("offset-conflict", f"{key} number {number} differs at offset {frame.offset}")
        if frame.fin:
            stream.ends.add(frame.offset + frame.length)
        in_block = number % 256 * len(symbol)
        stream.reach_in_block = max(stream.reach_in_block, in_block + frame.length)
        place = (frame.stream_id, frame.offset - in_block)
        if self._places.setdefault((key.channel, number // 256), place) != place or place[1] % BLOCK_SIZES[0]:
            self._findings.breach("misplaced-symbol", f"{key} number {number} carries offset {frame.offset}")

    def finish(self, published: list[bytes], sizes: set[int], all_published: bool) -> None:
        """Compares streams with the objects. With no object at hand, a whole stream must hash to its own ID."""
        objects = {stream_id_of(data): data for data in published}
        coders = {}
        for stream_id, stream in self._streams.items():
            data = objects.get(stream_id)
            if data is None and all_published:
                self._findings.breach("unknown-stream", f"stream {stream_id} is no published object's")
            elif (data := data or stream.whole()) is None:
                self._findings.note(f"not checked: stream {stream_id} against its object, which needs --keep-files")
            elif stream_id_of(data) != stream_id or len(data) not in sizes:
                self._findings.breach("wrong-object", f"stream {stream_id} has another hash or size than its object")
            else:
                self._compare(stream_id, stream, data)
                fitting = (size for size in BLOCK_SIZES if size >= stream.reach_in_block)
                coders[stream_id] = Coder(data, next(fitting, BLOCK_SIZES[-1]))
        self._check_coded(coders)
        self._companions.finish(coders, set(self._streams))

    def _compare(self, stream_id: int, stream: StreamSeen, data: bytes) -> None:
        for offset, piece in stream.pieces.items():
            if data[offset : offset + len(piece)] != piece:
                self._findings.breach("wrong-byte", f"stream {stream_id} is not its object at offset {offset}")
        if stream.ends - {len(data)}:
            self._findings.breach("wrong-end", f"stream {stream_id} has FIN at {stream.ends}, not {len(data)}")

    def _check_coded(self, coders: dict[int, Coder]) -> None:
        """Proofs, zeros and parity, for every slot whose block some STREAM frame gave away."""
        by_block: dict[Place, list[tuple[Key, int, bytes]]] = defaultdict(list)
        for key, number, content in self._coded:
            place = self._places.get((key.channel, number // 256))
            if place and place[0] in coders:
                by_block[place].append((key, number, content))
        for (stream_id, offset), packets in by_block.items():
            coder = coders[stream_id]
            sources = coder.sources(offset // coder.block_size)
            expected = {symbol: digest(symbol_of(sources, symbol)) for symbol in {n % 256 for _, n, _ in packets}}
            for key, number, content in packets:
                if content != expected[number % 256]:
                    self._findings.breach("wrong-symbol", f"{key} number {number}, in the block at {offset}")
        checked = sum(map(len, by_block.values()))
        self._findings.note(f"recomputed {checked} of {len(self._coded)} proof and parity symbols")
