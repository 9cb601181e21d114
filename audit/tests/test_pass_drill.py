"""Each way to treat a pass wrongly is caught, and so is a drill in which no pass was needed."""

import pytest

from auditor.findings import Findings
from auditor.passes import Exchange, Holder, check_holder

REQUEST, KEY, REFUSAL = bytes(300), 200, 40
STEADY = [15.0, 24.0, 33.0]


def exchange(sent: float, answer: int, made: float | None = None) -> Exchange:
    return Exchange(REQUEST, sent if made is None else made, sent, answer)


@pytest.mark.parametrize(
    ("copies", "gains", "breaches"),
    [
        ([exchange(45, KEY), exchange(50, REFUSAL), exchange(90, 0, made=20)], STEADY, []),
        ([exchange(45.1, KEY)], STEADY, ["pass-outlives-ban"]),
        ([exchange(50, 0)], [15.0, 25.1, 33.0], ["holder-stalled"]),
        ([exchange(50, 0)], [15.0, 24.0], ["holder-stalled"]),
        ([exchange(30, 301), exchange(50, 0)], STEADY, ["long-answer"]),
        ([exchange(81, REFUSAL, made=20)], STEADY, ["old-replay"]),
        ([exchange(50, 0)], [*STEADY, 68.1], ["served-while-banned"]),
        ([], STEADY, ["void-run"]),
    ],
)
def test_a_holder_is_judged(copies: list[Exchange], gains: list[float], breaches: list[str]) -> None:
    findings = Findings()
    check_holder(Holder("home", 40, [exchange(20, KEY)], copies), 10, gains, findings)
    assert list(findings.counts) == breaches


def test_a_console_that_got_nothing_by_its_pass_voids_the_run() -> None:
    findings = Findings()
    check_holder(Holder("home", 40, [exchange(20, REFUSAL)], [exchange(50, 0)]), 10, STEADY, findings)
    assert list(findings.counts) == ["void-run"]
