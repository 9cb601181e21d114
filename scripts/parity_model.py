"""Compares parity codes on made-up loss. It prints the tables in journal/companion-channels.md.

A figure is the percentage of source symbols that are left for unicast to mend. Run it with numpy installed.
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

Mask = npt.NDArray[np.bool_]
BLOCK_SYMBOLS = 201
PACKET_BITS = 8 * 1380
LONGEST_CODEWORD = 224
PACKETS = 4_000_000


class Line(NamedTuple):
    name: str
    channel_bps: float
    loss: float
    spell_s: float


class Code(NamedTuple):
    name: str
    share: float
    window_s: float
    window_blocks: int


LINES = [
    Line("1% scattered", 4e6, 0.01, 0),
    Line("2.5% scattered", 4e6, 0.025, 0),
    Line("8% scattered", 4e6, 0.08, 0),
    Line("2.5% in 20 ms, 1 Mbit/s", 1e6, 0.025, 0.02),
    Line("2.5% in 20 ms, 4 Mbit/s", 4e6, 0.025, 0.02),
    Line("2.5% in 20 ms, 130 Mbit/s", 130e6, 0.025, 0.02),
    Line("5% in 60 ms, 2 Mbit/s", 2e6, 0.05, 0.06),
]
CODES = [
    Code("2% in a block", 0.02, 4, 1),
    Code("5% in a block", 0.05, 4, 1),
    Code("13% in a block", 0.13, 4, 1),
    Code("5% over 1 s", 0.05, 1, 256),
    Code("5% over 2 s", 0.05, 2, 256),
    Code("4% over 4 s", 0.04, 4, 256),
    Code("5% over 4 s", 0.05, 4, 256),
    Code("6.25% over 4 s", 0.0625, 4, 256),
    Code("5% over 8 s", 0.05, 8, 256),
    Code("6.25% over 64 blocks", 0.0625, 1e9, 64),
    Code("13% over 2 s", 0.13, 2, 16),
]


def losses(line: Line, times: npt.NDArray[np.float64], seed: int) -> Mask:
    """Which packets sent at `times` are lost. One seed gives one set of spells."""
    rng = np.random.default_rng(seed)
    if not line.spell_s:
        return np.random.default_rng([seed, times.size]).random(times.shape) < line.loss
    spells = int(2 * PACKETS * PACKET_BITS / line.channel_bps * line.loss / line.spell_s)
    means = np.tile([line.spell_s * (1 - line.loss) / line.loss, line.spell_s], spells)
    lost: Mask = np.searchsorted(np.cumsum(rng.exponential(means)), times) % 2 == 1
    return lost


def per_codeword(mask: Mask, codewords: int) -> npt.NDArray[np.int64]:
    padded = np.pad(mask, ((0, 0), (0, -mask.shape[1] % codewords)))
    counts: npt.NDArray[np.int64] = padded.reshape(len(mask), -1, codewords).sum(axis=1)
    return counts


def left_for_unicast(line: Line, code: Code) -> float:
    interval = PACKET_BITS / line.channel_bps
    blocks = max(1, min(code.window_blocks, int(code.window_s / interval / BLOCK_SYMBOLS)))
    symbols = blocks * BLOCK_SYMBOLS
    parity, codewords = round(symbols * code.share), -(-symbols // LONGEST_CODEWORD)
    starts = np.arange(PACKETS // symbols)[:, None] * symbols
    lost = losses(line, (starts + np.arange(symbols)) * interval, 1)
    arrived = ~losses(line, (starts + np.arange(parity) * symbols / parity) * interval, 1)
    short = np.maximum(per_codeword(lost, codewords) - per_codeword(arrived, codewords), 0)
    return float(100 * short.sum() / lost.size)


if __name__ == "__main__":
    print("| Parity |", " | ".join(line.name for line in LINES), "|")
    print("|---" * (1 + len(LINES)) + "|")
    for code in CODES:
        print(f"| {code.name} |", " | ".join(f"{left_for_unicast(line, code):.2f}" for line in LINES), "|")
