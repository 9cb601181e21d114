"""Each wrong use of the mirror is caught, and so is a held build in its public folder."""

import random
from pathlib import Path

import pytest

from auditor.findings import Findings
from auditor.mirror import BURST_BYTES, Outage, Request, check_public, check_rate, check_refused, check_times


@pytest.mark.parametrize(("at", "is_wrong"), [(104.9, True), (105, False), (150, False), (150.1, True)])
def test_the_mirror_is_for_an_outage_alone(at: float, is_wrong: bool) -> None:
    findings = Findings()
    check_times("player", [Request(at, "names/live", 1)], [Outage(100, 130)], 5, findings)
    assert list(findings.counts) == ["mirror-without-outage"] * is_wrong


@pytest.mark.parametrize(("seconds", "is_wrong"), [(9.9, True), (10, False)])
def test_a_player_keeps_to_their_rate(seconds: float, is_wrong: bool) -> None:
    findings = Findings()
    check_rate("player", [Request(0, "a", BURST_BYTES + 10_000), Request(seconds, "b", 1)], 8000, findings)
    assert list(findings.counts) == ["over-allowance"] * is_wrong


def test_a_refused_player_may_ask_for_nothing() -> None:
    findings = Findings()
    check_refused("quiet", [], findings)
    check_refused("player", [Request(0, "names/live", 1)], findings)
    assert findings.counts == {"refused-at-mirror": 1}


@pytest.mark.parametrize(
    ("public", "breaches"), [(["out"], []), (["out", "held"], ["embargo-broken"]), ([], ["void-run"])]
)
def test_the_public_folder_is_searched(tmp_path: Path, public: list[str], breaches: list[str]) -> None:
    findings, builds = Findings(), {name: random.Random(name).randbytes(200_000) for name in ("out", "held")}
    for name in public:
        (tmp_path / name).write_bytes(b"header" + builds[name][90_000:])
    check_public(tmp_path, {"held": builds["held"]}, builds["out"], findings)
    assert list(findings.counts) == breaches
