"""keys.jsonl, and the removal of RFC 9001 header and packet protection."""

import hmac
import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .findings import BadRecordError, Findings

AES_128_GCM_SHA256 = 0x1301
SHORTEST_PACKET = 29


def expand(secret: bytes, label: str, length: int) -> bytes:
    """TLS 1.3's HKDF-Expand-Label with SHA-256 and no context, for up to 32 bytes."""
    name = b"tls13 " + label.encode()
    return hmac.digest(secret, length.to_bytes(2) + bytes([len(name)]) + name + b"\0\1", "sha256")[:length]


class Key:
    def __init__(self, channel: bytes, header_secret: bytes, secret: bytes, sequence: int, first_number: int) -> None:
        self.channel = channel
        self.header_secret = header_secret
        self.secret = secret
        self.sequence = sequence
        self.first_number = first_number
        self.aead = AESGCM(expand(secret, "quic key", 16))
        self.iv = int.from_bytes(expand(secret, "quic iv", 12))
        self.masker = Cipher(algorithms.AES(expand(header_secret, "quic hp", 16)), modes.ECB()).encryptor()

    def __str__(self) -> str:
        return f"layer {self.channel.hex()} key {self.sequence}"


class Opened(NamedTuple):
    key: Key
    number: int
    first_byte: int
    frames: bytes


def load_keys(path: Path) -> list[Key]:
    """The distinct rows: several edges may log one key."""
    rows = set()
    for line in path.read_text().splitlines():
        row = json.loads(line)
        if row["cipher_suite"] != AES_128_GCM_SHA256:
            raise BadRecordError(f"{path} has the undocumented cipher suite {row['cipher_suite']}")
        channel, header, secret = (bytes.fromhex(row[name]) for name in ("channel_id", "header_secret", "secret"))
        rows.add((channel, header, secret, row["key_sequence"], row["from_packet_number"]))
    return [Key(*row) for row in sorted(rows)]


def check_keys(keys: list[Key], findings: Findings) -> None:
    """Each secret has one use, and each use one secret: even a restored fleet never repeats an epoch."""
    uses: dict[bytes, set[str]] = defaultdict(set)
    secrets: dict[str, set[bytes]] = defaultdict(set)
    strides: dict[bytes, set[float]] = defaultdict(set)
    for key in keys:
        header = f"layer {key.channel.hex()} header"
        for use, secret in ((str(key), key.secret), (header, key.header_secret)):
            uses[secret].add(use)
            secrets[use].add(secret)
            if len(secret) != 32 or len(set(secret)) < 16:
                findings.breach("weak-secret", f"{use} is not 32 random bytes")
        strides[key.channel].add(key.first_number / max(key.sequence, 1))
    for shared in uses.values():
        if len(shared) > 1:
            findings.breach("shared-secret", " and ".join(sorted(shared)))
    for use, versions in secrets.items():
        if len(versions) > 1:
            findings.breach("two-secrets", f"{use} has {len(versions)} secrets")
    for channel, seen in strides.items():
        if len(seen) > 1:
            findings.breach("key-range", f"layer {channel.hex()}: From Packet Number is not sequence x a constant")


class Keyring:
    """Opens packets as docs/internals/packets.md tells a checker to."""

    def __init__(self, keys: list[Key]) -> None:
        self._keys: dict[bytes, list[Key]] = defaultdict(list)
        for key in keys:
            self._keys[key.channel].append(key)

    def open(self, packet: bytes) -> Opened | None:
        keys = self._keys.get(packet[1:9])
        if not keys or len(packet) < SHORTEST_PACKET:
            return None
        # The key that last opened a packet is kept first, and nearly always opens the next.
        for index, key in enumerate(keys):
            mask = key.masker.update(packet[13:29])
            first_byte = packet[0] ^ (mask[0] & 0x1F)
            low = int.from_bytes(packet[9:13]) ^ int.from_bytes(mask[1:5])
            offset = (low - key.first_number) % 2**32
            # A number from before the key's range is tried too, so that it is reported as what it is.
            number = key.first_number + (offset if offset < 2**31 else offset - 2**32)
            header = bytes([first_byte]) + key.channel + low.to_bytes(4)
            try:
                frames = key.aead.decrypt(((key.iv ^ number) % 2**96).to_bytes(12), packet[13:], header)
            except InvalidTag:
                continue
            if index:
                keys.insert(0, keys.pop(index))
            return Opened(key, number, first_byte, frames)
        return None
