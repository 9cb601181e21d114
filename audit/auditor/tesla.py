"""The tags and the keys that packets disclose, checked as a console would, by docs/internals/packets.md."""

from collections import defaultdict
from functools import lru_cache

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .findings import Findings
from .frames import CHAIN_KEY_BYTES, INTERVALS, TAG_BYTES, Layer, Symbol

DISCLOSURE_LAG = 3
STEP, TAG = 0, 1


def salted_hash(purpose: int, channel: bytes, interval: int, key: bytes, length: int) -> bytes:
    return blake3(purpose.to_bytes(8) + channel + interval.to_bytes(8) + key).digest(length)


def key_before(channel: bytes, interval: int, key: bytes) -> bytes:
    return salted_hash(STEP, channel, interval, key, CHAIN_KEY_BYTES)


@lru_cache(maxsize=64)
def tag_cipher(channel: bytes, interval: int, key: bytes) -> AESGCM:
    return AESGCM(salted_hash(TAG, channel, interval, key, 16))


def tag_of(layer: Layer, number: int, key: bytes, symbol: bytes) -> bytes:
    cipher = tag_cipher(layer.channel, layer.interval(number), key)
    return cipher.encrypt(layer.layer_index.to_bytes(4) + number.to_bytes(8), b"", symbol)[:TAG_BYTES]


class Chains:
    """A tag is checked once the capture has disclosed its key, or a later one of its epoch."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._keys: dict[tuple[bytes, int], bytes] = {}
        self._waiting: dict[tuple[bytes, int], list[tuple[Layer, int, Symbol]]] = defaultdict(list)
        self._verified = 0

    def add(self, layer: Layer, number: int, symbol: Symbol) -> None:
        channel, interval = layer.channel, layer.interval(number)
        self._waiting[channel, interval].append((layer, number, symbol))
        self._verify(channel, interval)
        if symbol.disclosed and not self._disclose(channel, interval - DISCLOSURE_LAG, symbol.disclosed):
            self._findings.breach("wrong-key", f"layer {layer.id.hex()} number {number} is off its epoch's chain")

    def _disclose(self, channel: bytes, interval: int, key: bytes) -> bool:
        """An epoch's first disclosure has nothing to be compared with, since anchors travel by unicast."""
        new = {}
        for earlier in range(interval, interval // INTERVALS * INTERVALS - 1, -1):
            if (known := self._keys.get((channel, earlier))) is not None:
                if known != key:
                    return False
                break
            new[channel, earlier], key = key, key_before(channel, earlier, key)
        self._keys |= new
        for place in new:
            self._verify(*place)
        return True

    def _verify(self, channel: bytes, interval: int) -> None:
        if (key := self._keys.get((channel, interval))) is None:
            return
        for layer, number, symbol in self._waiting.pop((channel, interval), []):
            self._verified += 1
            if tag_of(layer, number, key, symbol.data) != symbol.tag:
                self._findings.breach("wrong-tag", f"layer {layer.id.hex()} number {number}")

    def finish(self) -> None:
        left = sum(map(len, self._waiting.values()))
        self._findings.note(f"verified {self._verified} tags; the keys of {left} more were never disclosed")
