"""BLAKE3's inner nodes, which the blake3 package doesn't expose. Each array column is one node."""

import numpy as np
import numpy.typing as npt

Words = npt.NDArray[np.uint32]
IV = np.array(
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19], np.uint32
)
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
COLUMNS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
DIAGONALS = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8
CHUNK = 1024


def compress(chaining: Words, message: Words, counter: Words | int, length: int, flags: int) -> Words:
    v = np.empty((16, message.shape[1]), np.uint32)
    v[:8], v[8:12], v[12], v[13], v[14], v[15] = chaining, IV[:4, None], counter, 0, length, flags
    for _ in range(7):
        for step, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in ((2 * step, 16, 12), (2 * step + 1, 8, 7)):
                v[a] += v[b] + message[word]
                v[d] ^= v[a]
                v[d] = v[d] >> first | v[d] << (32 - first)
                v[c] += v[d]
                v[b] ^= v[c]
                v[b] = v[b] >> second | v[b] << (32 - second)
        message = message[PERMUTATION]
    return v[:8] ^ v[8:]


def chunk_values(data: bytes, first_chunk: int, length: int) -> Words:
    """The chaining values of consecutive chunks that all have `length` bytes."""
    count, steps = len(data) // length, -(-length // 64)
    words = np.frombuffer(data + bytes(-length % 64), "<u4").reshape(count, steps, 16)
    counters = np.arange(first_chunk, first_chunk + count, dtype=np.uint32)
    values: Words = IV[:, None]
    for step in range(steps):
        flags = CHUNK_START * (step == 0) | CHUNK_END * (step == steps - 1)
        values = compress(values, words[:, step].T, counters, min(64, length - 64 * step), flags)
    return values


def parents(level: Words, flags: int = PARENT) -> Words:
    paired = level.shape[1] // 2 * 2
    children = np.concatenate([level[:, 0:paired:2], level[:, 1:paired:2]])
    return np.concatenate([compress(IV[:, None], children, 0, 64, flags), level[:, paired:]], axis=1)


def proof_levels(data: bytes, block_size: int) -> list[Words]:
    """The tree from its blocks up to the two nodes under the root. Empty for an object of one block."""
    if len(data) <= block_size:
        return []
    whole = len(data) // CHUNK * CHUNK
    level = chunk_values(data[:whole], 0, CHUNK)
    if tail := data[whole:]:
        level = np.concatenate([level, chunk_values(tail, whole // CHUNK, len(tail))], axis=1)
    levels = [level]
    while levels[-1].shape[1] > 2:
        levels.append(parents(levels[-1]))
    return levels[(block_size // CHUNK).bit_length() - 1 :]
