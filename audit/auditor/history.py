"""Checks what the command line's users were told, from a record of their commands (see drill.py)."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass

from .consoles import LOCKOUT_S
from .findings import Findings, Json

TAKE_DOWN = {"withdraw": "withdrawn", "reschedule": "not released"}
"""The commands that keep a title from consoles, and the refusal that each leads to."""


@dataclass
class Call:
    """One command. `digest` is the hash of the file that it was given, or of the file that it left.

    `embargoed` marks a publish whose release time is after the drill's end.
    """

    verb: str
    start: float
    end: float
    code: int
    stdout: str = ""
    stderr: str = ""
    name: str = ""
    console: str = ""
    edge: int | None = None
    digest: str | None = None
    healed: bool = False
    embargoed: bool = False

    @property
    def ok(self) -> bool:
        return self.code == 0

    @property
    def made(self) -> bool:
        """Whether the fleet took its change. Faults can keep that from being confirmed, which has an exit code."""
        return self.ok or (self.code == 3 and self.said("not yet confirmed"))

    @property
    def crashed(self) -> bool:
        return not self.made and self.code != 1

    def said(self, text: str) -> bool:
        """Whether the error that ended it has this text."""
        return not self.ok and text in self.stderr.strip().rpartition("\n")[2].lower()

    def __str__(self) -> str:
        through = "" if self.edge is None else f"through edge {self.edge}"
        what = " ".join(filter(None, (self.verb, self.name, self.console, through)))
        return f"{what} ({self.start:.2f} to {self.end:.2f} s, exit {self.code}: {self.stderr.strip()[-160:]!r})"


class History:
    def __init__(self, calls: list[Call], edges: int) -> None:
        self.calls = sorted(calls, key=lambda call: call.end)
        self.edges = edges
        self.findings = Findings()
        self.offered: dict[str, set[str | None]] = defaultdict(set)
        self.published: dict[str, Call] = {}
        self.revoked: dict[str, Call] = {}
        self.embargoed = {call.name for call in self.of("publish") if call.embargoed}
        # A ban is in force whether or not it is confirmed.
        self.taken_down = {call.name for verb in TAKE_DOWN for call in self.of(verb) if call.made}
        for call in self.of("revoke"):
            if call.made:
                self.revoked.setdefault(call.console, call)

    def of(self, verb: str) -> list[Call]:
        return [call for call in self.calls if call.verb == verb]

    def check(self) -> Findings:
        for verb, check in (("publish", self._publish), ("get", self._get), ("list", self._list)):
            for call in self.of(verb):
                check(call)
        self._statuses()
        for call in self.calls:
            if call.crashed:
                self.findings.breach("hang-or-crash", str(call))
            elif call.healed and not call.ok and not call.said("revoked") and not self._is_kept_back(call):
                self.findings.breach("not-recovered", str(call))
        if not self.published or not any(call.ok for call in self.of("revoke")):
            self.findings.breach("void-run", "no publish or no revocation was confirmed")
        done, tried = Counter(c.verb for c in self.calls if c.ok), Counter(c.verb for c in self.calls)
        self.findings.note("succeeded: " + ", ".join(f"{done[verb]} of {tried[verb]} {verb}" for verb in tried))
        return self.findings

    def _is_kept_back(self, get: Call) -> bool:
        """Whether it got a refusal that the operator had asked for."""
        asked = {text for verb, text in TAKE_DOWN.items() if any(call.name == get.name for call in self.of(verb))}
        return any(map(get.said, asked | ({"not released"} if get.name in self.embargoed else set())))

    def _publish(self, call: Call) -> None:
        self.offered[call.name].add(call.digest)
        if not call.ok:
            return
        if call.stdout.split()[:1] != [call.digest]:
            self.findings.breach("wrong-id", str(call))
        if (first := self.published.setdefault(call.name, call)).digest != call.digest:
            self.findings.breach("name-changed", f"{first} and {call}")

    def _may_hold(self, name: str, digest: str | None) -> bool:
        return digest == self.published[name].digest if name in self.published else digest in self.offered[name]

    def _get(self, call: Call) -> None:
        if call.ok and (call.stdout.split()[:1] != [call.digest] or not self._may_hold(call.name, call.digest)):
            self.findings.breach("wrong-copy", str(call))
        if not call.ok and call.digest:
            self.findings.breach("wrong-copy", f"a file was left by {call}")
        if call.ok and call.name in self.embargoed:
            self.findings.breach("embargo-broken", str(call))
        if call.ok and call.healed and call.name in self.taken_down:
            self.findings.breach("confirmed-lost", f"{call}, though it was withdrawn or put off")
        publish = self.published.get(call.name)
        if publish and publish.end < call.start and call.said("no title has this name"):
            self.findings.breach("confirmed-lost", f"{call} after {publish}")
        if revoke := self.revoked.get(call.console):
            if revoke.end < call.start and call.ok:
                self.findings.breach("revoked-served", f"{call} after {revoke}")
            elif call.ok and call.end > max(revoke.start + LOCKOUT_S, revoke.end):
                self.findings.breach("late-lockout", f"{call} during {revoke}")
        if call.said("revoked") and not any(
            revoke.console == call.console and revoke.start < call.end for revoke in self.of("revoke")
        ):
            self.findings.breach("wrongly-revoked", str(call))

    def _list(self, call: Call) -> None:
        if not call.ok:
            return
        titles = {title["name"]: title for title in json.loads(call.stdout)}
        for name, publish in self.published.items():
            if publish.end < call.start and name not in titles:
                self.findings.breach("confirmed-lost", f"{call} lacks {publish}")
        for name, title in titles.items():
            if not self._may_hold(name, title["object"]):
                self.findings.breach("name-changed", f"{call} lists {name} as {title['object']}")
            if call.healed and len(title["held_by"]) != self.edges and not self._was_withdrawn(title):
                self.findings.breach("not-recovered", f"{name} is held only by edges {title['held_by']}")

    def _was_withdrawn(self, title: Json) -> bool:
        return any(call.name == title["name"] for call in self.of("withdraw")) and bool(title["withdrawn"])

    def _statuses(self) -> None:
        epochs = [(call, json.loads(call.stdout)["key_epoch"]) for call in self.of("status") if call.ok]
        for call, epoch in epochs:
            newest = max((earlier for before, earlier in epochs if before.end < call.start), default=0)
            if epoch < newest:
                self.findings.breach("epoch-went-back", f"{call} shows epoch {epoch} after {newest}")
