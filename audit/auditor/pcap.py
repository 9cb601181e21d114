"""Reads UDP datagrams from a classic pcap of raw IPv4."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .findings import BadRecordError

MAGICS = {b"\xd4\xc3\xb2\xa1": ("<", 1e-6), b"\xa1\xb2\xc3\xd4": (">", 1e-6), b"\x4d\x3c\xb2\xa1": ("<", 1e-9)}
RAW_IP_LINK_TYPES = (101, 228)
UDP = 17


class Datagram(NamedTuple):
    at: float
    source: bytes
    group: bytes
    payload: bytes


def datagrams(path: Path) -> Iterator[Datagram]:
    with path.open("rb", buffering=1 << 20) as file:
        header = file.read(24)
        if len(header) < 24 or header[:4] not in MAGICS:
            raise BadRecordError(f"{path} is not a classic pcap")
        order, tick = MAGICS[header[:4]]
        if struct.unpack(order + "I", header[20:])[0] not in RAW_IP_LINK_TYPES:
            raise BadRecordError(f"{path} is not raw IPv4")
        record = struct.Struct(order + "IIII")
        while head := file.read(record.size):
            seconds, ticks, kept, length = record.unpack(head.ljust(record.size, b"\0"))
            packet = file.read(min(kept, 65535))
            if len(packet) != length or length < 28 or packet[0] >> 4 != 4 or packet[9] != UDP:
                raise BadRecordError(f"{path} has a cut or non-UDP packet before byte {file.tell()}")
            yield Datagram(seconds + ticks * tick, packet[12:16], packet[16:20], packet[(packet[0] & 15) * 4 + 8 :])
