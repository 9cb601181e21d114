"""Recomputes report.json from the rows and the capture."""

import math
from collections.abc import Iterable

from .consoles import LOCKOUT_S, NEVER_COMPLETED, SILENCE_S, lockout
from .findings import Findings, Json
from .scenario import Scenario

OUTCOMES = ("complete", "refused", "revoked", "killed", "unfinished")
PROMISE_LIMITS = {"longest_silence_s": SILENCE_S, "longest_lockout_s": LOCKOUT_S}
VOID = 2


def numbers(report: Json, prefix: str = "") -> dict[str, float]:
    """Every number in the report, by its dotted path."""
    found: dict[str, float] = {}
    for name, value in report.items():
        if isinstance(value, dict):
            found |= numbers(value, f"{prefix}{name}.")
        elif isinstance(value, int | float):
            found[prefix + name] = value
    return found


def total(rows: Iterable[Json], field: str) -> float:
    return float(sum(row[field] or 0 for row in rows))


def largest(rows: Iterable[Json], field: str) -> float:
    return float(max((row[field] or 0 for row in rows), default=0))


def percentiles(rows: list[Json], field: str, path: str) -> dict[str, float]:
    counted = (row for row in rows if row["outcome"] not in ("revoked", "killed"))
    ranked = sorted(row[field] if row["outcome"] == "complete" else NEVER_COMPLETED for row in counted) or [0]
    ranks = {"p50": 50, "p99": 99, "max": 100}
    return {f"{path}.{name}": ranked[-(-percent * len(ranked) // 100) - 1] for name, percent in ranks.items()}


def figures_from_rows(scenario: Scenario, rows: list[Json]) -> dict[str, float]:
    figures = percentiles(rows, "stretch", "stretch") | percentiles(rows, "end_s", "consoles.finish_s")
    for name in scenario.crowds:
        figures |= percentiles([row for row in rows if row["crowd"] == name], "stretch", f"crowds.{name}.stretch")
    for outcome in OUTCOMES:
        figures[f"consoles.{outcome}"] = sum(row["outcome"] == outcome for row in rows)
    able = {n for n, crowd in scenario.crowds.items() if crowd.get("multicast", True) and "multicast_rate" not in crowd}
    able_rows = [row for row in rows if row["crowd"] in able]
    if delivered := total(able_rows, "delivered_bytes"):
        figures["unicast_share"] = total(able_rows, "unicast_bytes") / delivered
    return figures | {
        "consoles.total": len(rows),
        "consoles.refusals": total(rows, "refusals"),
        "consoles.longest_wait_s": largest(rows, "longest_wait_s"),
        "consoles.peak_private_bytes": largest(rows, "peak_private_bytes"),
        "delivered_bytes": total(rows, "delivered_bytes"),
        "channels.evictions": total(rows, "evictions"),
        "promises.wrong_bytes": total(rows, "wrong_bytes"),
        "promises.longest_silence_s": largest(rows, "longest_silence_s"),
        "promises.longest_lockout_s": max(map(lockout, rows), default=0),
        "promises.opened_after_lockout": total(rows, "opened_after_lockout"),
        "promises.members_without_key_at_switch": total(rows, "switches_without_key"),
    }


def check_report(scenario: Scenario, report: Json, rows: list[Json], packets: int, findings: Findings) -> None:
    stated, expected = numbers(report), figures_from_rows(scenario, rows)
    expected["fabric.checked_packets"] = packets - stated["fabric.unchecked_packets"]
    for path, value in expected.items():
        if not math.isclose(stated.get(path, math.nan), value, rel_tol=1e-9, abs_tol=1e-5):
            findings.breach("report-disagrees", f"{path} is {stated.get(path)}, but the record gives {value}")

    broken = [name for name, value in report["promises"].items() if value > PROMISE_LIMITS.get(name, 0)]
    for name in broken:
        findings.breach("promise-broken", f"the report has promises.{name} = {report['promises'][name]}")
    missed = [
        f"{path} = {stated[path]}"
        for path, bound in scenario.expect.items()
        if not bound.get("min", -math.inf) <= stated[path] <= bound.get("max", math.inf)
    ]
    for text in missed:
        findings.breach("expectation", text)
    short = missed or stated["consoles.refused"] or stated["consoles.unfinished"]
    due, given = 1 if broken else 3 if short else 0, report["verdict"]["exit_code"]
    if given != due and not (given == VOID and report["verdict"]["void"]):
        findings.breach("report-disagrees", f"the exit code is {given}, but the figures give {due}")
