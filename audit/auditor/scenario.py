"""The parts of a scenario file (docs/internals/scenarios.md) that the checks need."""

import math
import re
import tomllib
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path

from .findings import BadRecordError, Json

UNITS = {
    **{"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30},
    **{"kbit": 1e3, "Mbit": 1e6, "Gbit": 1e9, "ms": 1e-3, "s": 1, "m": 60, "h": 3600},
}


def quantity(text: str) -> float:
    """A size in bytes, a rate in bits a second or a time in seconds."""
    match = re.fullmatch(r"(-?[0-9.]+) ?([A-Za-z]+)", text)
    if not match or match[2] not in UNITS:
        raise BadRecordError(f"not a quantity: {text!r}")
    return float(match[1]) * UNITS[match[2]]


def span(event: Json) -> tuple[float, float]:
    start = quantity(event["at"])
    return start, start + quantity(event["for"]) if "for" in event else math.inf


@dataclass(frozen=True)
class Scenario:
    name: str
    edges: int
    sizes: dict[str, int]
    sources: dict[str, Path]
    releases: dict[str, int]
    crowds: dict[str, Json]
    all_events: list[Json]
    expect: dict[str, Json]
    sites: dict[str, range] = field(default_factory=dict)

    @staticmethod
    def load(path: Path) -> "Scenario":
        file = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        sources = {o["name"]: path.parent / o["file"] for o in file["object"] if "file" in o}
        sizes = {o["name"]: round(quantity(o["size"])) for o in file["object"] if "size" in o}
        sizes |= {name: source.stat().st_size for name, source in sources.items()}
        releases = {o["name"]: math.ceil(quantity(o["release_at"])) for o in file["object"] if "release_at" in o}
        crowds = {crowd["name"]: crowd for crowd in file["crowd"]}
        events, expect = sorted(file.get("event", []), key=lambda event: span(event)[0]), file.get("expect", {})
        counts = {site["name"]: site["edges"] for site in file.get("site", [])}
        bounds = pairwise(accumulate(counts.values(), initial=0))
        sites = {name: range(*ends) for name, ends in zip(counts, bounds, strict=True)}
        return Scenario(file["name"], file["fleet"]["edges"], sizes, sources, releases, crowds, events, expect, sites)

    def events(self, *kinds: str) -> list[Json]:
        return [event for event in self.all_events if event["do"] in kinds]

    def edges_hit(self, event: Json) -> int:
        edge = event.get("edge", [])
        return self.edges if edge == "all" else len(edge) if isinstance(edge, list) else 1
