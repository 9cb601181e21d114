"""A ticket that lasts too long is caught, and so is a drill whose tickets never worked."""

import pytest

from auditor.findings import Findings
from auditor.relay_drill import Holdout, check_holdout


@pytest.mark.parametrize(
    ("served", "breaches"), [([9, 36], []), ([9, 36.1], ["served-while-banned"]), ([5], ["void-run"])]
)
def test_a_holdout_is_judged_by_its_last_bytes(served: list[float], breaches: list[str]) -> None:
    findings = Findings()
    check_holdout(Holdout("patch", 10, served), findings)
    assert list(findings.counts) == breaches
