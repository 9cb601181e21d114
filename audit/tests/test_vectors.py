"""The auditor's own arithmetic, against outside answers and those of docs/internals/code.md."""

import pytest
from blake3 import blake3

from auditor.coding import FIRST_CODED_ROW, ROW_BYTES, Generation, code_for, generations_of, rows_of_generations
from auditor.frames import Layer, ShortDwell
from auditor.keys import expand


def test_keys_match_rfc_9001_appendix_a() -> None:
    secret = bytes.fromhex("c00cf151ca5be075ed0ebfb5c80323c42d6b7db67881289af4008f1f6c357aea")
    assert expand(secret, "quic key", 16).hex() == "1f369613dd76d5467730efcbe3b1a22d"
    assert expand(secret, "quic iv", 12).hex() == "fa044b2f42a3fd3b46fb255c"
    assert expand(secret, "quic hp", 16).hex() == "9f50449e04a0e810283a1e9933adedd2"


@pytest.mark.parametrize(
    ("length", "shape"), [(1, (1, 1, 1)), (51_000_000, (2, 1561, 1552)), (1_200_000_000, (31, 2368, 2267))]
)
def test_generations_match_the_manual(length: int, shape: tuple[int, int, int]) -> None:
    generations = rows_of_generations(length)
    assert (len(generations), len(generations[0]), len(generations[-1])) == shape


@pytest.mark.parametrize(
    ("rows", "salt", "terms"), [(5, 0, [0, 2, 3]), (33, 14, [54, 36, 23, 14]), (1000, 4, [759, 1074])]
)
def test_equations_match_the_manual(rows: int, salt: int, terms: list[int]) -> None:
    assert (code_for(rows).salt, code_for(rows).terms(FIRST_CODED_ROW)) == (salt, terms)


@pytest.mark.parametrize(
    ("length", "digest"),
    [
        (300_001, "c1cbe5b90db836ba599d6b1b1dc2936a03ab80e0d1ec3e770d53838a5fd46a1a"),
        (2_000_000, "bcc9b8e824b183867f886586681f6d2017518931a571a0695c1ac44e6a0dba9d"),
    ],
)
def test_coded_rows_match_the_manual(length: int, digest: str) -> None:
    source = generations_of(blake3().digest(length))[0]
    generation = Generation([int.from_bytes(row, "little") for row in source])
    rows = (generation.row(FIRST_CODED_ROW + index).to_bytes(ROW_BYTES, "little") for index in range(1000))
    assert blake3(b"".join(rows)).hexdigest() == digest


@pytest.mark.parametrize(("number", "place"), [(5000, (20, 90112, 8)), (1_000_000_007, (25, 4_923_142_464, 6))])
def test_a_short_dwell_matches_the_product(number: int, place: tuple[int, int, int]) -> None:
    assert Layer(bytes(8), 123_456).place(number, ShortDwell(generations=200, layers=1, dwell_ms=20)) == place
