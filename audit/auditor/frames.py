"""A channel packet's one frame, and what its layer and number say of it, by docs/internals/packets.md."""

from typing import NamedTuple

from .coding import FIRST_CODED_ROW, ROW_BYTES
from .keys import Key

STREAM_WITH_OFFSET = 0x0C
FRAME_HEADER, TAG_BYTES, CHAIN_KEY_BYTES = 11, 4, 8
MTU = 1400
# IPv6 and UDP, the short header, the frame's header and both tags.
SYMBOL_OVERHEAD = 48 + 13 + FRAME_HEADER + TAG_BYTES + 16
COLUMNS = -(-(ROW_BYTES + CHAIN_KEY_BYTES) // (MTU - SYMBOL_OVERHEAD))
SYMBOL_BYTES = -(-(ROW_BYTES + CHAIN_KEY_BYTES) // COLUMNS)
EPOCH_S, INTERVALS = 10.0, 200
LANES = 64
GOLDEN_RATIO = 0x9E37_79B9


class Sweep(NamedTuple):
    """A channel that stays on each generation in turn, from `first` on."""

    generations: int
    first: int
    dwell_ms: int


class ShortDwell(NamedTuple):
    """A first channel whose lowest `layers` stay on each generation for a moment."""

    generations: int
    layers: int
    dwell_ms: int

    def generation(self, slot: int, packets: int) -> int:
        row, lap_length = COLUMNS * int(1000 * EPOCH_S), self.generations * self.dwell_ms * packets
        lap = slot * row // lap_length
        start, end = (-(-it * lap_length // row) for it in (lap, lap + 1))
        shift = lap * GOLDEN_RATIO % 2**32 * self.generations // 2**32
        return ((slot - start) * self.generations + shift) // (end - start)


Cover = range | Sweep | ShortDwell


class Layer(NamedTuple):
    """A layer's ID, and how many packets it sends in an epoch."""

    id: bytes
    packets: int

    @staticmethod
    def of(key: Key) -> "Layer":
        return Layer(key.channel, max(key.first_number // max(key.sequence, 1), 1))

    @property
    def layer_index(self) -> int:
        return self.id[7] % 16

    @property
    def channel_index(self) -> int:
        return self.id[7] // 16

    @property
    def channel(self) -> bytes:
        return channel_of(self.id)

    def due(self, number: int) -> float:
        """Seconds from its epoch's start."""
        return (number % self.packets + 0.5) * EPOCH_S / self.packets

    def interval(self, number: int) -> int:
        sequence, index = divmod(number, self.packets)
        return sequence * INTERVALS + (2 * index + 1) * INTERVALS // (2 * self.packets)

    def place(self, number: int, cover: Cover) -> tuple[int, int, int]:
        """The generation, row and column that a packet carries, on a channel that covers its generations so."""
        slot, column = divmod(number, COLUMNS)
        if isinstance(cover, Sweep):
            dwells = slot * COLUMNS * int(1000 * EPOCH_S) // self.packets // cover.dwell_ms
            turn, generation = slot, (cover.first + dwells) % cover.generations
        elif isinstance(cover, range):
            turn, generation = slot // len(cover), cover[slot % len(cover)]
        elif self.layer_index < cover.layers:
            turn, generation = slot, cover.generation(slot, self.packets)
        else:
            turn, generation = divmod(slot, cover.generations)
        bank, lane = divmod(self.id[7], LANES)
        return generation, FIRST_CODED_ROW + turn * LANES + (bank << 60) + lane, column

    def frame_header(self, number: int) -> bytes:
        stream_id = self.id[6] % 64 << 8 | self.id[7] % 64 << 2 | 3
        offset = number * (SYMBOL_BYTES + TAG_BYTES) % 2**62
        return bytes([STREAM_WITH_OFFSET]) + (1 << 14 | stream_id).to_bytes(2) + (3 << 62 | offset).to_bytes(8)


def channel_of(layer_id: bytes) -> bytes:
    return layer_id[:7] + bytes([layer_id[7] & 0xF0])


class Symbol(NamedTuple):
    """`data` is the whole symbol. It starts with `of_row`, which a row's last follows with a key."""

    data: bytes
    of_row: bytes
    disclosed: bytes | None
    tag: bytes


def parse(layer: Layer, number: int, frames: bytes) -> Symbol | None:
    """None unless it is the frame that this layer and number call for."""
    data, tag = frames[FRAME_HEADER:-TAG_BYTES], frames[-TAG_BYTES:]
    end = ROW_BYTES - number % COLUMNS * SYMBOL_BYTES
    if not frames.startswith(layer.frame_header(number)) or len(data) != SYMBOL_BYTES:
        return None
    if any(data[end + CHAIN_KEY_BYTES :]):
        return None
    return Symbol(data, data[:end], data[end : end + CHAIN_KEY_BYTES] or None, tag)
