#!/usr/bin/env python3
"""Makes the folder that each host of a large lab run needs, for a scenario or for a share of it.

Copy the folder to every host, and run `FOLDER/start INDEX OUT` on each. Then gather the `OUT` folders, give
them to `tidecast lab report`, and give the result to `where_time_goes.py table`.
"""

import argparse
import json
import math
import shutil
import subprocess
import tomllib
from fractions import Fraction
from pathlib import Path
from typing import Any

Table = dict[str, Any]

# What a host of eight cores carries with room for hypervisors, and for consoles in trouble, which cost three times as much.
WHOLE_A_HOST = 70
LIGHT_A_HOST = 90_000
# A summary console costs as much as this many light ones.
SUMMARY_COST = 9

START = """#!/bin/sh
# Usage: start INDEX OUT
kit=$(dirname "$0")
mkdir -p "$2"
python3 "$kit/where_time_goes.py" sample "$2/samples.jsonl" &
"$kit/tidecast" lab run "$kit/scenario.toml" {place}--scratch /dev/shm/lab --out "$2" >"$2/lab.txt" 2>&1
echo $? >"$2/exit-code"
kill $!
"""
PLACE = '--hosts "$kit/hosts.toml" --bundle "$kit/bundle" --index "$1" '


def kinds(crowd: Table) -> tuple[int, int, int]:
    """Its whole, summary and light consoles."""
    light = crowd.get("light", 0)
    whole = crowd.get("whole", crowd["consoles"] - light)
    return whole, crowd["consoles"] - whole - light, light


def totals(crowds: list[Table]) -> list[int]:
    return [sum(kind) for kind in zip((0, 0, 0), *map(kinds, crowds), strict=True)]


def scale_crowd(crowd: Table, factors: list[Fraction]) -> None:
    whole, summary, light = (
        math.ceil(count * factor)
        for count, factor in zip(kinds(crowd), factors, strict=True)
    )
    crowd.update(consoles=whole + summary + light, whole=whole, light=light)


def leave_out(scenario: Table, names: set[str]) -> None:
    """Drops these objects and their crowds. The other crowds with multicast grow to make up for those."""
    before = totals([it for it in scenario["crowd"] if it.get("multicast", True)])
    scenario["object"] = [it for it in scenario["object"] if it["name"] not in names]
    gone = {it["name"] for it in scenario["crowd"] if names & it["wants"].keys()}
    scenario["crowd"] = [it for it in scenario["crowd"] if it["name"] not in gone]
    scenario["event"] = [
        it for it in scenario.get("event", []) if it.get("crowd") not in gone
    ]
    scenario["expect"] = {
        path: bounds
        for path, bounds in scenario.get("expect", {}).items()
        if not any(path.startswith(f"crowds.{name}.") for name in gone)
    }
    rest = [it for it in scenario["crowd"] if it.get("multicast", True)]
    factors = [
        Fraction(old, max(new, 1))
        for old, new in zip(before, totals(rest), strict=True)
    ]
    for crowd in rest:
        scale_crowd(crowd, factors)


def take_share(scenario: Table, share: Fraction, keeps_links: bool) -> None:
    """Each edge keeps as many consoles as it had. So does each link and relay, unless all are kept."""
    for crowd in scenario["crowd"]:
        scale_crowd(crowd, [share] * 3)
    for link in [] if keeps_links else scenario["link"]:
        link["count"] = math.ceil(link.get("count", 1) * share)
    for site in scenario.get("site", []):
        site["edges"] = math.ceil(site["edges"] * share)
    in_sites = sum(site["edges"] for site in scenario.get("site", []))
    fleet = scenario["fleet"]
    fleet["edges"] = in_sites or math.ceil(fleet["edges"] * share)


def resize_fleet(scenario: Table, edges: int | None, threads: int | None) -> None:
    fleet, sites = scenario["fleet"], scenario.get("site", [])
    if edges:
        for site in sites:
            site["edges"] = math.ceil(site["edges"] * edges / fleet["edges"])
        fleet["edges"] = sum(site["edges"] for site in sites) or edges
    if threads:
        fleet["threads_per_edge"] = threads


def as_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(pairs(value)) + " }"
    if isinstance(value, list):
        return "[\n" + "".join(f"  {as_toml(it)},\n" for it in value) + "]"
    return json.dumps(value)


def pairs(table: Table) -> list[str]:
    return [f"{json.dumps(key)} = {as_toml(value)}" for key, value in table.items()]


def host_list(scenario: Table, options: argparse.Namespace) -> Table:
    whole, summary, light = totals(scenario["crowd"])
    needed = [
        scenario["fleet"]["edges"],
        math.ceil(whole / WHOLE_A_HOST),
        math.ceil((SUMMARY_COST * summary + light) / LIGHT_A_HOST),
    ]
    hosts, first = {}, 0
    for role, count in zip(
        ("edges", "consoles", "summaries"), options.hosts or needed, strict=True
    ):
        hosts[role] = [options.names.format(first + it) for it in range(count)]
        first += count
    return hosts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default="target/release/tidecast")
    parser.add_argument("--share", type=Fraction, default=1, help="such as 1/8")
    parser.add_argument(
        "--edges", type=int, help="how many, if not the scenario's share"
    )
    parser.add_argument(
        "--all-links", action="store_true", help="keep every link in a share"
    )
    parser.add_argument("--threads", type=int, help="each edge's, for its consoles")
    parser.add_argument(
        "--without",
        nargs="+",
        default=[],
        metavar="OBJECT",
        help="objects to leave out, so that a share's few edges don't send them all",
    )
    parser.add_argument(
        "--names",
        help="the hosts' names, with {} for each one's index; without it, one host runs all",
    )
    parser.add_argument(
        "--hosts",
        nargs=3,
        type=int,
        metavar=("EDGES", "WHOLE", "SUMMARY"),
        help="how many hosts each role has; by default, what it needs of eight cores",
    )
    options = parser.parse_args()

    scenario = tomllib.loads(options.scenario.read_text())
    leave_out(scenario, set(options.without))
    take_share(scenario, options.share, options.all_links)
    resize_fleet(scenario, options.edges, options.threads)
    folder = options.folder
    folder.mkdir(parents=True)
    (folder / "scenario.toml").write_text("\n".join(pairs(scenario)) + "\n")
    shutil.copy(options.program, folder / "tidecast")
    shutil.copy(Path(__file__).with_name("where_time_goes.py"), folder)
    (folder / "start").write_text(START.format(place=PLACE if options.names else ""))
    (folder / "start").chmod(0o755)
    print("{} whole, {} summary and {} light".format(*totals(scenario["crowd"])))
    if options.names:
        hosts = host_list(scenario, options)
        (folder / "hosts.toml").write_text("\n".join(pairs(hosts)) + "\n")
        prepare = ["./tidecast", "lab", "prepare", "scenario.toml", "--out", "bundle"]
        subprocess.run(prepare, cwd=folder, check=True)
        print(", ".join(f"{len(it)} hosts of {role}" for role, it in hosts.items()))


if __name__ == "__main__":
    main()
