"""The auditor's own arithmetic, against outside answers."""

import random

import pytest
from blake3 import blake3

from auditor.coding import products
from auditor.keys import expand
from auditor.tree import PARENT, ROOT, parents, proof_levels


def test_keys_match_rfc_9001_appendix_a() -> None:
    secret = bytes.fromhex("c00cf151ca5be075ed0ebfb5c80323c42d6b7db67881289af4008f1f6c357aea")
    assert expand(secret, "quic key", 16).hex() == "1f369613dd76d5467730efcbe3b1a22d"
    assert expand(secret, "quic iv", 12).hex() == "fa044b2f42a3fd3b46fb255c"
    assert expand(secret, "quic hp", 16).hex() == "9f50449e04a0e810283a1e9933adedd2"


def test_products_match_fips_197() -> None:
    assert products()[0x57, 0x83] == 0xC1


@pytest.mark.parametrize("length", [16385, 32768, 40_000, 100_001])
def test_the_tree_ends_in_the_blake3_hash(length: int) -> None:
    data = random.Random(length).randbytes(length)
    levels = proof_levels(data, 16384)
    assert levels[0].shape[1] == -(-length // 16384)
    assert parents(levels[-1], PARENT | ROOT).tobytes() == blake3(data).digest()
