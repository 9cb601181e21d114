#!/usr/bin/env python3
"""Shows where a lab run's time went, for its consoles and for its hosts.

Run `sample` on each host beside `tidecast lab run`, and end it afterwards. Then give `table` the merged
results, and the hosts' samples by the name of their role.
"""

import argparse
import json
import re
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

INTERVAL_S = 2
# Among thousands of processes it samples less often, so as to take at most this share of a core.
MOST_CORES = 0.05
# What /proc/stat counts, in its order.
STATES = ["user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen"]
# A job that never takes this share of a core has no row.
LEAST_CORES = 0.03

Record = dict[str, Any]


def threads() -> dict[str, tuple[str, int, int]]:
    """By thread: its job, and the nanoseconds for which it has run and has waited for a core."""
    found = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        # It may have ended since it was listed.
        with suppress(OSError):
            names = (
                (it / "comm").read_text().strip() for it in (task.parent.parent, task)
            )
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            found[task.name] = (
                re.sub(r"[-/:]?\d+", "", " ".join(dict.fromkeys(names))),
                ran,
                waited,
            )
    return found


def sample(out: Path) -> None:
    before, began = threads(), time.time()
    with out.open("w", buffering=1) as file:
        cost = 0.0
        while True:
            time.sleep(max(INTERVAL_S, cost / MOST_CORES))
            used = time.process_time()
            after, now = threads(), time.time()
            cost = time.process_time() - used
            jobs: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
            for thread, (job, *spent) in after.items():
                earlier = before.get(thread, (job, 0, 0))[1:]
                ran, waited = (
                    (new - old) / 1e9 / (now - began)
                    for new, old in zip(spent, earlier, strict=True)
                )
                cores, queued, busiest = jobs[job]
                jobs[job] = [cores + ran, queued + waited, max(busiest, ran)]
            ticks: Counter[str] = Counter()
            for state, count in zip(
                STATES, Path("/proc/stat").read_text().split()[1:], strict=False
            ):
                ticks[state] += int(count)
            busy = {
                job: [round(it, 3) for it in spent]
                for job, spent in jobs.items()
                if spent[0] > 0.002
            }
            print(json.dumps({"at": now, "ticks": ticks, "jobs": busy}), file=file)
            before, began = after, now


def rank(values: Sequence[float], share: float) -> float:
    return values[min(len(values) - 1, int(share * len(values)))]


def print_table(head: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print("| " + " | ".join(row) + " |")
    print()


def print_consoles(results: Path) -> float:
    """Returns the second by which 90% of them had ended."""
    phases: dict[tuple[str, str], list[float]] = defaultdict(list)
    ends = []
    for line in (results / "consoles.jsonl").open():
        row = json.loads(line)
        if row["outcome"] == "revoked":
            continue
        ends.append(row["end_s"])
        who = f"{row['crowd']}, {row['kind']}"
        wait = (
            "Longest wait, edge killed"
            if row["lost_edge"]
            else "Longest wait, edge kept"
        )
        figures = {
            "First data after, s": row["start_delay_s"],
            f"{wait}, s": row["longest_wait_s"],
            "Ended at, s": row["end_s"]
            if row["outcome"] == "complete"
            else float("inf"),
            "Its line's limit ended at, s": row["start_s"]
            + row["early_s"]
            + row["ideal_s"],
            "Stretch": row["stretch"],
        }
        for phase, value in figures.items():
            if value is not None:
                phases[phase, who].append(value)
    rows = []
    for (phase, who), values in sorted(phases.items()):
        values.sort()
        rows.append(
            [
                phase,
                who,
                f"{len(values):,}",
                *(f"{rank(values, it):.4g}" for it in (0.5, 0.9, 0.99, 1)),
            ]
        )
    print_table(["Phase", "Consoles", "Count", "Half", "90%", "99%", "Last"], rows)
    return rank(sorted(ends), 0.9)


def print_causes(report: Record) -> None:
    median, slowest = (
        report["breakdown"][it]["causes"] for it in ("median", "slowest")
    )
    causes = sorted({*median, *slowest}, key=lambda cause: -slowest.get(cause, 0))
    rows = (
        [cause, f"{median.get(cause, 0):.3f}", f"{slowest.get(cause, 0):.3f}"]
        for cause in causes
    )
    print_table(["Stretch above 1", "Median consoles", "Slowest 1%"], rows)


def print_hosts(role: str, files: Sequence[str], start: float, end: float) -> None:
    ticks: Counter[str] = Counter()
    samples: list[Record] = []
    for file in files:
        own = [
            it
            for it in map(json.loads, Path(file).read_text().splitlines())
            if start <= it["at"] <= end
        ]
        ticks.update(
            {
                state: count - own[0]["ticks"][state]
                for state, count in own[-1]["ticks"].items()
            }
        )
        samples += own
    shares = ", ".join(
        f"{state} {count / ticks.total():.1%}" for state, count in ticks.most_common()
    )
    print(f"{len(files)} hosts of {role}: {shares}.\n")
    rows = []
    for job in sorted({job for it in samples for job in it["jobs"]}):
        cores, queued, busiest = zip(
            *(it["jobs"].get(job, [0, 0, 0]) for it in samples), strict=True
        )
        figures = (
            statistics.fmean(cores),
            statistics.fmean(queued),
            max(cores),
            max(busiest),
        )
        if max(cores) >= LEAST_CORES:
            rows.append([job, *(f"{it:.2f}" for it in figures)])
    head = [
        "Threads",
        "Mean cores",
        "Waiting for a core",
        "Most cores",
        "Busiest thread",
    ]
    print_table(head, sorted(rows, key=lambda row: -float(row[1])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample").add_argument("out", type=Path)
    table = commands.add_parser("table")
    table.add_argument("results", type=Path)
    table.add_argument(
        "--hosts", nargs="+", action="append", default=[], metavar=("ROLE", "SAMPLES")
    )
    options = parser.parse_args()
    if options.command == "sample":
        return sample(options.out)
    report = json.loads((options.results / "report.json").read_text())
    most_ended = print_consoles(options.results)
    print_causes(report)
    for role, *files in options.hosts:
        print_hosts(
            role,
            files,
            report["time_zero_unix_s"],
            report["time_zero_unix_s"] + most_ended,
        )


if __name__ == "__main__":
    main()
