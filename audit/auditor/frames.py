"""The frames of a channel packet, in the only three shapes that docs/internals/packets.md allows."""

from typing import NamedTuple

FRAME_OVERHEAD = 16
STREAM_HEADER = 15


class Stream(NamedTuple):
    stream_id: int
    offset: int
    length: int
    fin: bool


class Symbol(NamedTuple):
    """A symbol's bytes. If `stream` is set, they start with the object's."""

    data: bytes
    stream: Stream | None


def parse(frames: bytes) -> Symbol | None:
    size = len(frames) - FRAME_OVERHEAD
    if size <= 0:
        return None
    if frames[0] == 0x31:
        well_formed = int.from_bytes(frames[1:3]) == 0x4000 + size and frames[3 + size :] == bytes(13)
        return Symbol(frames[3 : 3 + size], None) if well_formed else None
    if frames[0] not in (0x0E, 0x0F) or (frames[1] >> 6, frames[5] >> 6, frames[13] >> 6) != (2, 3, 1):
        return None
    length = int.from_bytes(frames[13:15]) & 0x3FFF
    end = STREAM_HEADER + length
    if not 0 < length <= size or frames[end] != (0x00 if length == size else 0x30):
        return None
    stream_id, offset = int.from_bytes(frames[1:5]) % 2**30, int.from_bytes(frames[5:13]) % 2**62
    return Symbol(frames[STREAM_HEADER:end] + frames[end + 1 :], Stream(stream_id, offset, length, frames[0] == 0x0F))
