"""events.jsonl: whom each event really hit and when, and so which edges had a majority of the votes."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

from .findings import Findings, Json
from .scenario import Scenario, span
from .votes import REPLACED_S, Votes

OUTAGES = ("kill", "pause", "isolate")
# An edge that comes back has to catch up before it counts.
RECOVERY_S = 3.0


@dataclass(frozen=True)
class Outage:
    """It was undone between `due_end` and `end`."""

    do: str
    edges: frozenset[int]
    start: float
    due_end: float
    end: float


class Events:
    def __init__(self, scenario: Scenario, rows: list[Json]) -> None:
        self._scenario, self._rows = scenario, rows
        self._outages = sorted(
            (
                Outage(row["do"], frozenset(row["edges"]), row["from_s"], span(event)[1], row["until_s"] or math.inf)
                for event, row in zip(scenario.all_events, rows, strict=False)
                if row["do"] in OUTAGES and row["edges"] and row["from_s"] is not None
            ),
            key=lambda outage: outage.start,
        )

    def check(self, duration_s: float, findings: Findings) -> None:
        """The lab played the scenario that it was given."""
        if [row["do"] for row in self._rows] != [event["do"] for event in self._scenario.all_events]:
            findings.breach("event-not-played", "events.jsonl does not list the scenario's events")
            return
        for event, row in zip(self._scenario.all_events, self._rows, strict=True):
            (start, end), name = span(event), f"event {row['event']} ({row['do']})"
            if row["from_s"] is None:
                if start + RECOVERY_S < duration_s:
                    findings.breach("event-not-played", f"{name} was due at {start}")
            elif row["from_s"] < start - 0.01 or (row["until_s"] or math.inf) < min(end, duration_s) - 0.01:
                findings.breach("event-not-played", f"{name} ran from {row['from_s']} to {row['until_s']}")
            elif not self._hit_its_edges(event, row["edges"]):
                findings.breach("event-not-played", f"{name} hit edges {row['edges']}")

    def _hit_its_edges(self, event: Json, hit: list[int]) -> bool:
        named = list(self._scenario.sites[event["site"]]) if "site" in event else event.get("edge", [])
        if isinstance(named, str):
            return len(set(hit)) == self._scenario.edges_hit(event)
        return set(hit) == set(named if isinstance(named, list) else [named])

    def revocations(self) -> list[Json]:
        return [row for row in self._rows if row["do"] == "revoke"]

    def awake_after(self, console: str, at: float) -> float:
        """The first time from `at` on at which the scenario let this console read its packets."""
        for row in sorted(self._rows, key=lambda row: row["at_s"]):
            if row["do"] in ("pause", "stall-reader") and console in row["consoles"] and row["from_s"] <= at:
                at = max(at, row["until_s"] or math.inf)
        return at

    def majority_around(self, at: float) -> bool:
        """Whether a majority was surely up, caught up and in touch at about this time."""
        near = (outage for outage in self._outages if outage.start - RECOVERY_S < at < outage.end + RECOVERY_S)
        return self._votes(at).outlast({edge for outage in near for edge in outage.edges})

    def failovers(self) -> list[Outage]:
        """The outages that left a majority, each with the edges whose channels must then go on in time.

        Those are all edges if nothing but failovers can have kept a member waiting. Otherwise the fabric's longest
        wait can't tell a stall from an idle channel, and they are only the edges that were hit.
        """
        failovers = [outage for outage in self._outages if self.majority_around(outage.start)]
        if len(failovers) + len(self.revocations()) < len(self._rows):
            return failovers
        return [replace(outage, edges=frozenset(range(self._scenario.edges))) for outage in failovers]

    def down_spells(self, edge: int) -> list[tuple[float, float]]:
        """When this edge was surely dead or frozen."""
        down = (outage for outage in self._outages if outage.do != "isolate" and edge in outage.edges)
        return [(outage.start, outage.due_end) for outage in down]

    def spells_without_majority(self, edge: int) -> Iterator[tuple[float, float]]:
        """When this edge was surely down, or in touch with no majority."""
        changes = sorted({math.inf, *(at for outage in self._outages for at in (outage.start, outage.due_end))})
        since = None
        for at, following in pairwise(changes):
            if self._has_majority(edge, at):
                continue
            since = at if since is None else since
            if following == math.inf or self._has_majority(edge, following):
                yield since, following
                since = None

    def lost_majorities(self, lasting: float) -> list[float]:
        """The times from which no edge had a majority for this long, in a fleet that had had one just before."""
        edges = range(self._scenario.edges)
        changes = [at for outage in self._outages for at in (outage.start, outage.due_end)]
        return [
            at
            for at in (outage.start for outage in self._outages)
            if self.majority_around(at - RECOVERY_S - 1)
            and not any(
                self._has_majority(edge, then) for then in changes if at <= then < at + lasting for edge in edges
            )
        ]

    def _has_majority(self, edge: int, at: float) -> bool:
        in_force = [outage for outage in self._outages if outage.start <= at < outage.due_end]
        # An edge is on the side of the latest cut that names it.
        side = {named: outage for outage in in_force if outage.do == "isolate" for named in outage.edges}
        reached = {other for other in range(self._scenario.edges) if side.get(other) is side.get(edge)}
        reached -= {down for outage in in_force if outage.do != "isolate" for down in outage.edges}
        return edge in reached and self._votes(at).may_be_among(reached)

    def _votes(self, at: float) -> Votes:
        long = (it for it in self._outages if min(at, it.end) + RECOVERY_S - it.start > REPLACED_S)
        return Votes.of(self._scenario, {edge for outage in long for edge in outage.edges})
