"""Which edges vote (docs/internals/recovery.md), as far as a scenario tells."""

from collections.abc import Set
from dataclasses import dataclass
from itertools import zip_longest

from .scenario import Scenario

MAX_VOTERS = 9
# A voter that is silent for this long gives its vote to an edge that has none.
REPLACED_S = 20.0


@dataclass(frozen=True)
class Votes:
    """Each of the `known` edges has a vote. Any of the others may have one of the rest."""

    total: int
    known: frozenset[int]

    @staticmethod
    def of(scenario: Scenario, long_silent: Set[int]) -> "Votes":
        """A new fleet deals its votes to the sites in turn, and within each to the lowest edge."""
        rounds = zip_longest(*scenario.sites.values() or [range(scenario.edges)])
        first = frozenset([edge for edges in rounds for edge in edges if edge is not None][:MAX_VOTERS])
        return Votes(len(first), first - long_silent if scenario.edges > MAX_VOTERS else first)

    def outlast(self, lost: Set[int]) -> bool:
        """Whether most votes are surely left without these edges."""
        return 2 * self._most_among(lost) < self.total

    def may_be_among(self, edges: Set[int]) -> bool:
        """Whether these edges may have most votes."""
        return 2 * self._most_among(edges) > self.total

    def _most_among(self, edges: Set[int]) -> int:
        return len(edges & self.known) + min(len(edges - self.known), self.total - len(self.known))
