"""The erasure code, by docs/internals/code.md. A row is one integer, so that Python XORs it whole."""

import math
from collections.abc import Iterator
from functools import cache, lru_cache, reduce
from itertools import accumulate, count, pairwise
from operator import xor

ROW_BYTES = 16384
MOST_ROWS = 3072
FIRST_CODED_ROW = 65536
# Generations of up to this many rows have no checks, and each row is a random subset.
SMALL = 32
DEGREES = [2] * 420 + [3] * 270 + [4] * 150 + [7] * 144 + [11] * 40
ROWS, SPARSE_CHECKS, DENSE_CHECKS = range(3)


def rows_of_generations(length: int) -> list[list[int]]:
    """The offset of each source row, by generation."""
    span = 2**20 if length > 2**30 else 2**18
    spans = [range(start, min(start + span, length), ROW_BYTES) for start in range(0, length, span)]
    least = -(-len(spans) // (MOST_ROWS * ROW_BYTES // span))
    generations = min(range(least, min(least + 8, len(spans)) + 1), key=lambda g: g * (sum(map(len, spans[::g])) + 8))
    if length <= 10**9:
        return [[offset for rows in spans[first::generations] for offset in rows] for first in range(generations)]
    # A long file's generations are one run each.
    ends = list(accumulate((len(spans[first::generations]) for first in range(generations)), initial=0))
    return [[offset for rows in spans[start:end] for offset in rows] for start, end in pairwise(ends)]


def generations_of(data: bytes) -> list[list[memoryview]]:
    """The source rows, by generation. The object's last may be short."""
    view = memoryview(data)
    return [[view[offset : offset + ROW_BYTES] for offset in rows] for rows in rows_of_generations(len(data))]


def splitmix(state: int) -> Iterator[int]:
    while True:
        word = state = (state + 0x9E3779B97F4A7C15) % 2**64
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            word = (word ^ word >> shift) * factor % 2**64
        yield word ^ word >> 31


class Dice:
    def __init__(self, salt: int, purpose: int, index: int) -> None:
        self._words = splitmix(next(splitmix(next(splitmix(4 * salt + purpose)) ^ index)))

    def below(self, bound: int) -> int:
        return (next(self._words) >> 32) * bound >> 32

    def distinct(self, wanted: int, bound: int) -> list[int]:
        drawn: dict[int, None] = {}
        while len(drawn) < wanted:
            drawn[self.below(bound)] = None
        return list(drawn)

    def subset(self, bound: int) -> list[int]:
        mask = self.below(2**bound - 1) + 1
        return [bit for bit in range(bound) if mask >> bit & 1]


class Code:
    """The equations for generations of one size."""

    def __init__(self, source_rows: int, salt: int) -> None:
        self.source_rows, self.salt = source_rows, salt
        self._sparse = source_rows // 24 + 2 * math.isqrt(source_rows) + 4
        self.precoded_rows = source_rows + (self._sparse + 16 if source_rows > SMALL else 0)

    def terms(self, row: int) -> list[int]:
        dice = Dice(self.salt, ROWS, row)
        if self.source_rows <= SMALL:
            return dice.subset(self.source_rows)
        return dice.distinct(DEGREES[dice.below(len(DEGREES))], self.precoded_rows)

    def solve(self, source: list[int]) -> list[int] | None:
        """The precoded rows, by plain Gaussian elimination, or None if the equations don't fix them."""
        equations = [(sum(1 << term for term in self.terms(row)), value) for row, value in enumerate(source)]
        pivots: dict[int, tuple[int, int]] = {}
        for mask, value in equations + [(check, 0) for check in self._checks()]:
            while pivot := pivots.get(mask.bit_length() - 1):
                mask, value = mask ^ pivot[0], value ^ pivot[1]
            if not mask:
                return None
            pivots[mask.bit_length() - 1] = mask, value
        solved: list[int] = []
        for _, (mask, value) in sorted(pivots.items()):
            lower = (row for row, bit in zip(solved, reversed(f"{mask:b}"), strict=False) if bit == "1")
            solved.append(reduce(xor, lower, value))
        return solved

    def _checks(self) -> list[int]:
        """Each is a mask of the precoded rows whose XOR is zero."""
        if self.source_rows <= SMALL:
            return []
        rows, sparse, dense = self.precoded_rows, [0] * self._sparse, [0] * 16
        dice = Dice(self.salt, SPARSE_CHECKS, 0)
        for row in range(rows):
            for check in dice.distinct(3, len(sparse)):
                sparse[check] |= 1 << row
        dice, run = Dice(self.salt, DENSE_CHECKS, 0), -(-rows // 256)
        for start in range(0, rows, run):
            for check in dice.subset(len(dense)):
                dense[check] |= 2 ** min(start + run, rows) - 2**start
        return sparse + dense


@cache
def code_for(source_rows: int) -> Code:
    codes = (Code(source_rows, salt) for salt in count())
    return next(code for code in codes if code.solve([0] * source_rows))


class Generation:
    """Makes any row of a generation from its source rows, or from any linear digests of them."""

    def __init__(self, source: list[int]) -> None:
        self.code = code_for(len(source))
        self.precoded = self.code.solve(source) or []
        # A row's symbols are asked for one after another.
        self.row = lru_cache(maxsize=64)(self._row)

    def _row(self, row: int) -> int:
        return reduce(xor, (self.precoded[term] for term in self.code.terms(row)))
