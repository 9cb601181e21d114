"""Looks for secrets in files that should hold none."""

import base64
import re
from collections.abc import Iterable
from pathlib import Path

from .findings import Findings

# Half of an AES key is enough to call it a leak, and too much to turn up by chance.
PREFIX = 9
DECIMAL_LIST = re.compile(rb"\[\s*(?:\d{1,3},\s*){15,}\d{1,3},?\s*\]")
ALWAYS_SUSPECT = re.compile(rb"PRIVATE KEY-----|panicked at")


def spellings(secret: bytes) -> list[bytes]:
    start = secret[:PREFIX]
    text = start.hex().encode()
    return [start, text, text.upper(), base64.b64encode(start), base64.urlsafe_b64encode(start)]


def check_leaks(files: Iterable[Path], secrets: Iterable[tuple[str, bytes]], findings: Findings) -> None:
    """Finds each named secret as raw bytes, hex, base64 or a list of decimals. Also reports panics."""
    needles = {spelling: name for name, secret in secrets for spelling in spellings(secret)}
    for path in files:
        text = path.read_bytes()
        for found in DECIMAL_LIST.findall(text):
            text += bytes(int(number) % 256 for number in re.findall(rb"\d+", found))
        for name in sorted({name for needle, name in needles.items() if needle in text}):
            findings.breach("leak", f"{path} holds {name}")
        if suspect := ALWAYS_SUSPECT.search(text):
            findings.breach("panic" if b"panicked" in suspect[0] else "leak", f"{path} has {suspect[0].decode()!r}")


def check_private(files: Iterable[Path], findings: Findings) -> None:
    for path in files:
        if path.stat().st_mode & 0o077:
            findings.breach("leak", f"{path} holds secrets and is open to other users")
