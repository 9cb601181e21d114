"""Promises 1, 3 and 4 as consoles saw them: consoles.jsonl and the kept files."""

import math
from collections import Counter
from pathlib import Path

from blake3 import blake3

from .findings import Findings, Json
from .scenario import Scenario, quantity, span

SILENCE_S = 10
LOCKOUT_S = 30
NEVER_COMPLETED = 1e9


def check_rows(scenario: Scenario, rows: list[Json], findings: Findings) -> None:
    expected = {f"{name}-{i}" for name, crowd in scenario.crowds.items() for i in range(crowd["consoles"])}
    names = Counter(row["console"] for row in rows)
    for name in sorted(expected | set(names)):
        if names[name] != (name in expected):
            findings.breach("roll-call", f"{name} has {names[name]} rows")
    for row in rows:
        check_promises(row, findings)
        check_outcome(scenario, row, findings)
    findings.note(f"longest silence {max((row['longest_silence_s'] or 0 for row in rows), default=0):.2f} s")
    if revoked := [row for row in rows if row["revoked_s"] is not None]:
        shown = sum(row["last_locked_out_s"] is not None for row in revoked)
        findings.note(f"{len(revoked)} consoles revoked, {shown} of them seen to fail on later packets")


def lockout(row: Json) -> float:
    if row["revoked_s"] is None:
        return 0
    return float(max(0, max(row["last_decrypt_s"] or 0, row["last_block_s"] or 0) - row["revoked_s"]))


def check_promises(row: Json, findings: Findings) -> None:
    for check, field, limit in (
        ("wrong-byte", "wrong_bytes", 0),
        ("bad-row", "bad_rows", 0),
        ("silence", "longest_silence_s", SILENCE_S),
        ("opened-after-lockout", "opened_after_lockout", 0),
        ("keyless-at-switch", "switches_without_key", 0),
    ):
        if (row[field] or 0) > limit:
            findings.breach(check, f"{row['console']} has {field} = {row[field]}")
    if lockout(row) > LOCKOUT_S:
        evidence = f"{row['console']}, revoked at {row['revoked_s']}, was served for {lockout(row):.2f} s more"
        findings.breach("late-lockout", evidence)


def check_outcome(scenario: Scenario, row: Json, findings: Findings) -> None:
    name, outcome = row["console"], row["outcome"]
    aimed = [event for event in scenario.all_events if event.get("crowd") == row["crowd"]]
    revoked = row["revoked_s"] is not None and any(event["do"] == "revoke" for event in aimed)
    killed = any(event["do"] == "kill" and span(event)[1] == math.inf for event in aimed)
    if not {"complete": True, "revoked": revoked, "killed": killed}.get(outcome, False):
        findings.breach("outcome", f"{name} ended as {outcome} with {row['delivered_bytes']} bytes")
    if (row["start_delay_s"] or 0) < 0:
        findings.breach("embargo-broken", f"{name} got a block {-row['start_delay_s']} s before the release")
    if outcome != "complete":
        return
    size, release = scenario.sizes[row["object"]], scenario.releases.get(row["object"], 0)
    took = row["end_s"] - max(row["start_s"], release)
    line = scenario.crowds[row["crowd"]]["line"]
    steady = not any(event["do"] == "rate" for event in aimed)
    for holds, what in (
        (row["delivered_bytes"] == size, "was handed the object's size"),
        (row["multicast_bytes"] + row["unicast_bytes"] >= size, "received as much as it was handed"),
        (quantity(line["min"]) - 1 <= row["line_bps"] <= quantity(line["max"]) + 1, "has a line in its crowd's range"),
        (not steady or math.isclose(row["ideal_s"], size * 8 / row["line_bps"], rel_tol=1e-3), "has its line's ideal"),
        (math.isclose(row["stretch"], took / row["ideal_s"], rel_tol=1e-3), "has the stretch of its times"),
        (row["longest_silence_s"] <= row["longest_wait_s"] + 0.01 <= took + 0.1, "has silence <= wait <= its time"),
    ):
        if not holds:
            findings.breach("row-arithmetic", f"it is false that {name} {what}")


def check_files(folder: Path, objects: dict[str, bytes], rows: list[Json], findings: Findings) -> None:
    """A finished copy hashes to its object. Any other holds only the object's bytes, and holes."""
    hashes = {name: blake3(data).digest() for name, data in objects.items()}
    for row in rows:
        path, data = folder / row["console"], objects[row["object"]]
        copy = path.read_bytes() if path.exists() else b""
        if row["outcome"] == "complete":
            if blake3(copy).digest() != hashes[row["object"]]:
                findings.breach("wrong-copy", f"{path} does not hash to {row['object']}")
            continue
        for offset in range(0, len(copy), 4096):
            page = copy[offset : offset + 4096]
            if page not in (data[offset : offset + len(page)], bytes(len(page))):
                findings.breach("wrong-copy", f"{path}, unfinished, is wrong in the page at {offset}")
                break
    findings.note(f"{len(rows)} kept copies checked")
