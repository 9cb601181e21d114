#!/usr/bin/env python3
"""Counts the rows that a console must hear of a 48 GB title, under other designs of the code.

Every generation gets an equal share of a channel, so a download ends when the unluckiest column of
the unluckiest generation is full. Headers, which cost every design the same, are left out.
"""

import math
import random
from collections import Counter
from collections.abc import Callable
from statistics import NormalDist, median

SPANS = 45_777
ROWS_PER_SPAN = 64
GENERATIONS = 954
COLUMNS = 13
SURPLUS = 8
LOSSES = [0.0005, 0.005, 0.02, 0.05, 0.1]


def sent_until_full(needed: int, loss: float, counters: int, changes: int = 0) -> float:
    """The median number sent to each of `counters` by the time that all have got `needed`.

    Each of `changes` is a spell on a layer, which gives some generations one row more than others.
    """
    margin = NormalDist().inv_cdf(0.5 ** (1 / counters))
    sent = float(needed)
    for _ in range(50):
        spread = math.sqrt(sent * loss * (1 - loss) + changes / 6)
        sent = (needed + margin * spread) / (1 - loss)
    return sent


def by_packet(mib: int, loss: float, changes: int = 0) -> float:
    """Bytes sent for each byte of the title, with generations of `mib` and a code over packets."""
    rows = mib * ROWS_PER_SPAN
    return sent_until_full(rows + SURPLUS, loss, COLUMNS * SPANS // mib, changes) / rows


def by_block(parity: int, loss: float) -> float:
    """The same for generations of 1,024 blocks of 256 KiB, each with `parity` more packets."""
    source, blocks = 16 * COLUMNS, 1024
    packets = source + parity
    whole = sum(
        math.comb(packets, lost) * loss**lost * (1 - loss) ** (packets - lost)
        for lost in range(parity + 1)
    )
    if whole < 0.01:
        return math.inf
    sent = sent_until_full(blocks + SURPLUS, max(0, 1 - whole), SPANS * 4 // blocks)
    return sent / blocks * packets / source


def share_heard(missing: set[int], generation_of: Callable[[int], int]) -> float:
    """The share of the title's length that a console must hear if it lacks these spans."""
    most = max(Counter(map(generation_of, missing)).values())
    return (most * ROWS_PER_SPAN + SURPLUS) * GENERATIONS / (SPANS * ROWS_PER_SPAN)


def runs(count: int, share: float, dice: random.Random) -> set[int]:
    """Runs of uneven lengths at random places, which add up to about `share` of the title."""
    weights = [dice.lognormvariate(0, 1) for _ in range(count)]
    spans: set[int] = set()
    for weight in weights:
        start, length = (
            dice.randrange(SPANS),
            math.ceil(weight / sum(weights) * share * SPANS),
        )
        spans.update((start + step) % SPANS for step in range(length))
    return spans


def row(*cells: object) -> None:
    """Prints a line of a table."""
    print(
        "|",
        " | ".join(f"{c:.3f}" if isinstance(c, float) else str(c) for c in cells),
        "|",
    )


def main() -> None:
    """Prints the three tables."""
    row("Generation, MiB", "Calm", "2% loss", "420 changes of layer", "Both")
    for mib in [4, 12, 24, 48, 96, 256]:
        cases = [(0, 0), (0.02, 0), (0, 420), (0.02, 420)]
        row(
            mib,
            *(by_packet(mib, loss, changes) * (1 - loss) for loss, changes in cases),
        )

    print()
    row(
        "Loss",
        "By packet",
        "By block, best parity",
        "Parity 2",
        "Parity 8",
        "Parity 20",
    )
    for loss in LOSSES:
        best = min(range(48), key=lambda parity: by_block(parity, loss))
        fixed = (by_block(parity, loss) for parity in [2, 8, 20])
        row(
            f"{loss:.2%}",
            by_packet(48, loss),
            f"{by_block(best, loss):.3f} ({best})",
            *fixed,
        )

    print()
    row("The console", "Lacks", "Strided", "Consecutive")
    everything, dice = set(range(SPANS)), random.Random(1)
    holdings: dict[str, Callable[[], set[int]]] = {
        "Has a wanted range": lambda: everything - runs(1, 0.1, dice),
        "Has 20 wanted ranges": lambda: everything - runs(20, 0.1, dice),
        "Has an old partial file of 12 runs": lambda: everything - runs(12, 0.9, dice),
        "Lacks a delta of one run": lambda: runs(1, 0.05, dice),
        "Lacks a delta of 30 runs": lambda: runs(30, 0.1, dice),
        "Lacks a delta of 1,000 runs": lambda: runs(1000, 0.1, dice),
        "Lacks a delta of 100 single spans": lambda: runs(100, 1e-6, dice),
    }
    layouts: list[Callable[[int], int]] = [lambda s: s % GENERATIONS, lambda s: s // 48]
    for name, draw in holdings.items():
        draws = [draw() for _ in range(21)]
        heard = (
            median(share_heard(missing, layout) for missing in draws)
            for layout in layouts
        )
        row(name, median(len(missing) for missing in draws) / SPANS, *heard)


if __name__ == "__main__":
    main()
