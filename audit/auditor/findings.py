"""What an audit found."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
EXAMPLES_KEPT = 5


class BadRecordError(Exception):
    """A file is not in its documented format, so it can't be audited."""


@dataclass
class Findings:
    """Breaches by check, and notes on what was measured or could not be checked."""

    counts: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def breach(self, check: str, evidence: str) -> None:
        self.counts[check] += 1
        if self.counts[check] <= EXAMPLES_KEPT:
            self.examples.append(f"BREACH {check}: {evidence}")

    def note(self, text: str) -> None:
        self.notes.append(text)

    def __str__(self) -> str:
        totals = ", ".join(f"{check} x{count}" for check, count in self.counts.items())
        return "\n".join([*self.notes, *self.examples, f"FAILED: {totals}" if totals else "Clean."])
