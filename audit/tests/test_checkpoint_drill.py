"""A start that differs from a replay is caught, and so is a ban that lapses or appears."""

import pytest

from auditor.checkpoint_drill import check_answer, check_reads
from auditor.findings import Findings


@pytest.mark.parametrize(("revoked", "breaches"), [("[a]", []), ("[]", ["differs-from-replay"])])
def test_reads_are_compared_with_a_replays(revoked: str, breaches: list[str]) -> None:
    findings = Findings()
    check_reads("a checkpoint", {"list": "", "revocations": revoked}, {"list": "", "revocations": "[a]"}, findings)
    assert list(findings.counts) == breaches


@pytest.mark.parametrize(
    ("answer", "expected", "breaches"),
    [("revoked", "revoked", []), ("served", "revoked", ["served-while-banned"]), ("", "served", ["wrongly-refused"])],
)
def test_a_consoles_answer_is_judged(answer: str, expected: str, breaches: list[str]) -> None:
    findings = Findings()
    check_answer("a console", answer, expected, findings)
    assert list(findings.counts) == breaches
