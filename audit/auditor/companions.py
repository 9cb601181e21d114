"""Companion packets, whose parity is recomputed by docs/internals/companions.md."""

import struct
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from .coding import Coder, parity_symbol
from .findings import Findings

HEADER = struct.Struct(">BIBIHI")
LONGEST_CODEWORD = 200


class Window(NamedTuple):
    stream_id: int
    block_size: int
    first_block: int
    blocks: int


def is_companion(frames: bytes) -> bool:
    return len(frames) > HEADER.size and frames[0] == 0x30


class Companions:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._seen: dict[Window, dict[tuple[int, bytes], str]] = defaultdict(dict)

    def add(self, frames: bytes, name: str) -> None:
        _, stream_id, log2, first_block, blocks, index = HEADER.unpack_from(frames)
        symbol = frames[HEADER.size :]
        window = Window(stream_id, 2**log2, first_block, blocks)
        self._seen[window][index, blake3(symbol).digest(12)] = name

    def finish(self, coders: dict[int, Coder], streams: set[int]) -> None:
        """`streams` are all that the channels carried, and `coders` those whose objects are at hand."""
        checked = 0
        for window, symbols in self._seen.items():
            first = next(iter(symbols.values()))
            if window.stream_id not in streams:
                self._findings.breach("unknown-stream", f"{first} has parity for stream {window.stream_id}")
            if (coder := coders.get(window.stream_id)) is None:
                continue
            blocks = range(window.first_block, window.first_block + window.blocks)
            if window.block_size != coder.block_size or not blocks or blocks[-1] * coder.block_size >= len(coder.data):
                self._findings.breach("malformed-packet", f"{first} names no window")
                continue
            sources = np.concatenate([coder.sources(block) for block in blocks])
            codewords = -(-len(sources) // LONGEST_CODEWORD)
            for (index, content), name in symbols.items():
                row, codeword = divmod(index, codewords)
                is_row = row < 256 - LONGEST_CODEWORD
                if not is_row or content != blake3(parity_symbol(sources[codeword::codewords], row)).digest(12):
                    self._findings.breach("wrong-symbol", f"{name}, in the window from block {window.first_block}")
            checked += len(symbols)
        self._findings.note(f"recomputed {checked} of {sum(map(len, self._seen.values()))} companion symbols")
