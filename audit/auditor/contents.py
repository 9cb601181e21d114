"""Promises 1 and 2 on the wire: what each packet holds."""

import zlib
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

from blake3 import blake3

from .coding import ROW_BYTES, Generation, generations_of
from .findings import Findings
from .frames import COLUMNS, SYMBOL_BYTES, SYMBOL_OVERHEAD, Cover, Layer, ShortDwell, Sweep, parse
from .keys import Opened
from .tesla import Chains

# The packets that decide which object a channel carries.
SAMPLE = 60
# The percentages of the generations at which five parts meet, and two.
PART_BOUNDS = [(0, 20, 48, 72, 90, 100), (0, 85, 100)]
FIRST_SWEEP = 6
SWEEP_MBITS = [290, 210, 480, 290, 210, 290, 480, 290, 210, 290]
SHORT_DWELL_FROM, SHORT_DWELL_MS, MOST_LAYERS = 150, 20, 16
# Rates count an IPv4 header.
IPV6_EXTRA = 20
CRC_BITS, CRC_MASK = 32, 0xFFFF_FFFF


def digest(data: bytes) -> bytes:
    return blake3(data).digest(12)


def linear_crc(data: bytes) -> int:
    """The CRC of an XOR is the XOR of the CRCs, since this one starts from zero and inverts nothing."""
    return zlib.crc32(data, CRC_MASK) ^ CRC_MASK


class Published:
    """An object's symbols. The code only XORs, so it is applied to their CRCs, which is far less work."""

    def __init__(self, data: bytes) -> None:
        self._rows = generations_of(data)
        self.generations = range(len(self._rows))
        self._coded: dict[int, Generation] = {}

    def crc(self, generation: int, row: int, column: int) -> int:
        if generation not in self._coded:
            self._coded[generation] = Generation([row_crcs(source) for source in self._rows[generation]])
        return self._coded[generation].row(row) >> column * CRC_BITS & CRC_MASK

    def covers(self, channel_index: int) -> list[Cover]:
        """What a channel could cover. The capture does not show how many channels its title has."""
        count = len(self.generations)
        if channel_index == 0:
            dwelling = range(1, MOST_LAYERS + 1) if count >= SHORT_DWELL_FROM else ()
            return [self.generations, *(ShortDwell(count, layers, SHORT_DWELL_MS) for layers in dwelling)]
        if (nth := channel_index - FIRST_SWEEP) >= 0:
            rows = len(self._rows[0])
            bits = (rows + 8 + rows // 600) * COLUMNS * (SYMBOL_BYTES + SYMBOL_OVERHEAD - IPV6_EXTRA) * 8
            pace = SWEEP_MBITS[nth]
            dwell_ms, before = -(-bits // (1000 * pace)), SWEEP_MBITS[:nth].count(pace)
            counts = range(before + 1, SWEEP_MBITS.count(pace) + 1)
            return [Sweep(count, count * before // alike, dwell_ms) for alike in counts]
        ends = [bounds[channel_index - 1 : channel_index + 1] for bounds in PART_BOUNDS if channel_index < len(bounds)]
        return [part for start, end in ends if (part := range(count * start // 100, count * end // 100))]


def row_crcs(row: memoryview) -> int:
    whole = bytes(row).ljust(ROW_BYTES, b"\0")
    symbols = (whole[start : start + SYMBOL_BYTES] for start in range(0, ROW_BYTES, SYMBOL_BYTES))
    return sum(linear_crc(symbol) << column * CRC_BITS for column, symbol in enumerate(symbols))


Sent = tuple[Layer, int, int]
"""A packet's layer and number, and the CRC of its part of a row."""


class Contents:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._sealed: dict[bytes, dict[int, bytes]] = defaultdict(dict)
        self._frames: dict[bytes, dict[int, bytes]] = defaultdict(dict)
        self._channels: dict[bytes, list[Sent]] = defaultdict(list)
        self._chains = Chains(findings)
        self.repeats = 0

    def add(self, opened: Opened, packet: bytes, at: float) -> None:
        key, number, layer = opened.key, opened.number, Layer.of(opened.key)
        sealed, content = self._sealed[key.secret], digest(packet)
        if number in sealed:
            if sealed[number] == content:
                self.repeats += 1
                return
            self._findings.breach("nonce-reuse", f"{key} number {number} has a second content at {at:.3f}")
        sealed[number] = content
        frames = digest(opened.frames)
        if self._frames[layer.id].setdefault(number, frames) != frames:
            self._findings.breach("offset-conflict", f"{key} number {number} has other bytes at {at:.3f}")
        symbol = parse(layer, number, opened.frames)
        if symbol is None or opened.first_byte != 0x43 + key.sequence % 2 * 4:
            self._findings.breach("malformed-packet", f"{key} number {number} at {at:.3f}")
            return
        self._chains.add(layer, number, symbol)
        self._channels[layer.channel].append((layer, number, linear_crc(symbol.of_row)))

    def finish(self, objects: list[bytes]) -> None:
        """Compares each channel with the object and the generations that most of its packets fit."""
        self._chains.finish()
        published = list(map(Published, objects))
        for channel, packets in self._channels.items():
            sample = list(islice(packets, 0, None, len(packets) // SAMPLE + 1))
            # Only a packet of each layer shows which of them dwell.
            sample += {sent[0]: sent for sent in packets}.values()
            choices = [(it, span) for it in published for span in it.covers(packets[0][0].channel_index)]
            misfits = [sum(1 for _ in wrong(sample, *choice)) for choice in choices]
            if not misfits or min(misfits) > len(sample) / 2:
                self._findings.breach("unknown-stream", f"channel {channel.hex()} carries no published object")
                continue
            for layer, number, _ in wrong(packets, *choices[misfits.index(min(misfits))]):
                self._findings.breach("wrong-symbol", f"layer {layer.id.hex()} number {number}")
        self._findings.note(f"recomputed {sum(map(len, self._channels.values()))} coded symbols")


def wrong(packets: list[Sent], published: Published, cover: Cover) -> Iterator[Sent]:
    return (sent for sent in packets if sent[2] != published.crc(*sent[0].place(sent[1], cover)))
