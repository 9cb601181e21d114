"""Computes any symbol of an object, proof and parity included, by docs/internals/packets.md."""

import math
from functools import cache

import numpy as np
import numpy.typing as npt

from .tree import proof_levels

Bytes = npt.NDArray[np.uint8]
BLOCK_SIZES = [2**power for power in range(14, 19)]
USABLE_SYMBOLS = 240
MTU = 1400
SYMBOL_OVERHEAD = 93


@cache
def products() -> Bytes:
    """GF(2^8) multiplication under 0x11b."""
    a, b = np.meshgrid(np.arange(256), np.arange(256))
    table = np.zeros_like(a)
    for bit in range(8):
        table ^= a * (b >> bit & 1)
        a = a << 1 ^ 0x11B * (a >> 7)
    return table.astype(np.uint8)


@cache
def parity_weights(sources: int, row: int) -> Bytes:
    j = np.arange(sources)
    inverses = np.argmax(products() == 1, axis=1)
    weights: Bytes = products()[255 ^ j, inverses[(255 - row) ^ j]]
    return weights


class Coder:
    def __init__(self, data: bytes, block_size: int) -> None:
        self.data = data
        self.block_size = block_size
        self._levels = proof_levels(data, block_size)
        coded = block_size + 32 * len(self._levels)
        self.symbol_size = math.ceil(coded / math.ceil(coded / (MTU - SYMBOL_OVERHEAD)))

    def proof(self, block: int) -> bytes:
        siblings = ((level, (block >> height) ^ 1) for height, level in enumerate(self._levels))
        return b"".join(level[:, i].tobytes() if i < level.shape[1] else bytes(32) for level, i in siblings)

    def sources(self, block: int) -> Bytes:
        coded = self.data[block * self.block_size : (block + 1) * self.block_size] + self.proof(block)
        return np.frombuffer(coded + bytes(-len(coded) % self.symbol_size), np.uint8).reshape(-1, self.symbol_size)


def parity_symbol(sources: Bytes, row: int) -> bytes:
    return bytes(np.bitwise_xor.reduce(products()[parity_weights(len(sources), row)[:, None], sources]))


def symbol_of(sources: Bytes, symbol: int) -> bytes:
    return bytes(sources[symbol]) if symbol < len(sources) else parity_symbol(sources, symbol - len(sources))
