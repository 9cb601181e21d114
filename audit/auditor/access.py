"""Checks who was given which bytes and when, from a record of downloads and HTTP requests (see sdk_drill.py)."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from .findings import Findings
from .history import Call

LOCKOUT_S = 25
EPOCH_S = 10
SILENCE_S = 10
SLACK_S = 1
"""For the log to commit, and for a block that was already on its way."""

CAUSES = {"REVOKED": "revoked", "TOKEN_EXPIRED": "expired", "BAD_TOKEN": "key removed", "NOT_ENTITLED": "not entitled"}
"""Each refusal that ends a download, and the ban that must lie behind it."""
RENEWABLE = ("TOKEN_EXPIRED", "BAD_TOKEN")

SLICE_BYTES = range(4 << 10, (2 << 20) + 1)
PAUSE_S = 30
"""How long a gateway's response may pause for an outage."""


@dataclass
class Download:
    """One run of the C library. `expires` is that of its last token, and `key` names the key that signed that.

    `blocks` has the time of each proven block, and `refusals` the time and the wait that each refusal named.
    `token_refusals` has the time and reason of each that a new token might mend, and `renewals` when it got one.
    """

    title: str
    console: str
    key: str = ""
    expires: float = math.inf
    entitled: bool = True
    start: float = 0
    end: float = 0
    status: str = ""
    blocks: list[float] = field(default_factory=list)
    refusals: list[tuple[float, float]] = field(default_factory=list)
    token_refusals: list[tuple[float, str]] = field(default_factory=list)
    renewals: list[float] = field(default_factory=list)
    wrong: list[str] = field(default_factory=list)
    whole: bool = False
    by_multicast: int = 0
    healed: bool = False

    def __str__(self) -> str:
        return f"{self.console}'s download of {self.title} ({self.start:.2f} to {self.end:.2f} s, {self.status})"


@dataclass
class Request:
    """One request to the gateway. The body is `true` if it is the start of what was asked for, and `whole` if all.

    `answered` is when its head came, and `parts` when its body's parts did. One with a `console` has its own token.
    """

    title: str
    wanted: str
    start: float
    end: float = 0
    console: str = ""
    key: str = ""
    expires: float = math.inf
    answered: float = math.inf
    parts: list[float] = field(default_factory=list, repr=False)
    status: int = 0
    true: bool = True
    whole: bool = False
    cut_off: bool = False
    entitled: bool = True
    healed: bool = False

    def is_slice(self) -> bool:
        first, _, last = self.wanted.partition("-")
        return bool(self.wanted) and int(last) + 1 - int(first) in SLICE_BYTES


@dataclass
class Ban:
    """It may be enforced from `asked`. It binds new downloads from `new` and all from `old`, until `lifted`.

    It binds what a gateway has stored from `stored`. It is surely not enforced from `gone`.
    """

    cause: str
    asked: float
    new: float = math.inf
    old: float = math.inf
    stored: float = math.inf
    lifted: float = math.inf
    gone: float = math.inf


def bans_on(download: Download | Request, calls: list[Call]) -> list[Ban]:
    expiry = download.expires
    due = expiry + LOCKOUT_S + SLACK_S
    bans = [Ban("expired", expiry - SLACK_S, expiry + SLACK_S, due, due)]
    if not download.entitled:
        bans.append(Ban("not entitled", 0, 0, 0, 0))
    for call in calls:
        if call.verb == "revoke" and call.console == download.console:
            ban = Ban("revoked", call.start)
            # A ban is in force whether or not it is confirmed.
            if call.made:
                ban.new, ban.old = call.end, call.end + EPOCH_S + SLACK_S
                # The record does not show the commit, which came before this.
                ban.stored = call.end + LOCKOUT_S
            undone = [it for it in calls if (it.verb, it.console) == ("unrevoke", call.console)]
            # One that failed may still take effect, by docs/internals/fleet.md.
            ban.lifted = min((it.start for it in undone), default=math.inf)
            # An edge that is cut off may not hear of it until its lease ends.
            ban.gone = min((it.end + LOCKOUT_S for it in undone if it.ok and call.made), default=math.inf)
            bans.append(ban)
        if call.verb == "token-key remove" and call.name == download.key:
            due = call.end + LOCKOUT_S + SLACK_S if call.made else math.inf
            bans.append(Ban("key removed", call.start, due, due, due))
    return bans


def waits_for_a_token(download: Download, bans: list[Ban]) -> Iterator[tuple[float, float]]:
    """Each lasts from a rightful refusal of the token until the download is given another."""
    for time, reason in download.token_refusals:
        if any(ban.cause == CAUSES[reason] and ban.asked <= time for ban in bans):
            yield time, min((it for it in download.renewals if it > time), default=download.end) - time


def longest_silence(download: Download, calls: list[Call]) -> float:
    longest, since = 0.0, download.start
    waits = [*download.refusals, *waits_for_a_token(download, bans_on(download, calls))]
    for time, wait in sorted([*((time, 0.0) for time in download.blocks), *waits, (download.end, 0.0)]):
        longest, since = max(longest, time - since), max(since, time + wait)
    return longest


def check_download(download: Download, calls: list[Call], findings: Findings) -> None:
    for fault in download.wrong:
        findings.breach("wrong-byte", f"{download}: {fault}")
    if download.status == "OK" and not download.whole:
        findings.breach("wrong-copy", f"{download} left holes")
    bans = [ban for ban in bans_on(download, calls) if ban.asked < download.end and download.start < ban.gone]
    for ban in bans:
        due = ban.new if download.start >= ban.new else ban.old
        if late := [time for time in download.blocks if due < time < ban.lifted]:
            findings.breach("served-while-banned", f"{download} got a block at {late[-1]:.2f} s despite {ban}")
    if download.status == "HUNG":
        findings.breach("hang-or-crash", str(download))
    elif download.status not in ("OK", "CANCELLED") and CAUSES.get(download.status) not in {ban.cause for ban in bans}:
        findings.breach("wrongly-refused", str(download))
    elif download.status == "TOKEN_EXPIRED" and download.blocks:
        findings.breach("wrongly-refused", f"{download} had begun, so it should have waited for a token")
    elif download.healed and not bans and download.status != "OK":
        findings.breach("not-recovered", str(download))
    if (silence := longest_silence(download, calls)) > SILENCE_S:
        findings.breach("silence", f"{download} had no block and no refusal for {silence:.2f} s")


def check_pace(request: Request, findings: Findings) -> None:
    head = min(request.answered, request.end)
    times = [*request.parts, request.end]
    # The manual lets a slice's head go ahead of its first byte.
    if (wait := (head if request.is_slice() else times[0]) - request.start) > SILENCE_S:
        findings.breach("silence", f"{request} had no byte and no error for {wait:.2f} s")
    elif (pause := max(b - a for a, b in pairwise([head, *times]))) > (SILENCE_S if request.healed else PAUSE_S):
        findings.breach("silence", f"{request} paused for {pause:.2f} s")


def check_request(request: Request, calls: list[Call], findings: Findings) -> None:
    check_pace(request, findings)
    served = request.status in (200, 206)
    bans = [ban for ban in bans_on(request, calls) if ban.asked <= request.end and request.start < ban.gone]
    late = any(ban.stored < time < ban.lifted for ban in bans for time in request.parts)
    if served and (late or not request.entitled):
        findings.breach("served-while-banned", str(request))
    elif served and not (request.true and (request.whole or request.cut_off)):
        findings.breach("wrong-byte", str(request))
    elif not bans and 400 <= request.status < 500:
        findings.breach("wrongly-refused", str(request))
    elif request.healed and not bans and not (served and request.whole):
        findings.breach("not-recovered", str(request))


def check_access(downloads: list[Download], requests: list[Request], calls: list[Call]) -> Findings:
    findings = Findings()
    for download in downloads:
        check_download(download, calls, findings)
    for request in requests:
        check_request(request, calls, findings)
    for call in calls:
        if call.crashed:
            findings.breach("hang-or-crash", str(call))
        elif call.verb == "revoked admin" and call.made:
            findings.breach("revoked-admin-obeyed", str(call))
        elif call.healed and not call.ok and call.verb != "revoked admin":
            findings.breach("not-recovered", str(call))
    outcomes = Counter(download.status for download in downloads)
    if unseen := sorted({"OK", *CAUSES} - set(outcomes)):
        findings.breach("void-run", f"no download ended with {unseen}")
    if not any(it.blocks and it.end > it.expires + LOCKOUT_S + SLACK_S for it in downloads):
        findings.breach("void-run", "no download that had begun outlasted its token's lockout")
    if not any(request.whole for request in requests):
        findings.breach("void-run", "the gateway served nothing")
    read = {it.console for it in requests if it.console and it.whole}
    tried_at_gateway = {
        ban.cause for it in requests if it.console in read for ban in bans_on(it, calls) if ban.stored < it.start
    }
    if not tried_at_gateway:
        findings.breach("void-run", "no client that the gateway had served asked again after its lockout")
    findings.note(f"lockouts at the gateway: {sorted(tried_at_gateway)}")
    findings.note(f"downloads: {dict(outcomes)}; {sum(len(it.blocks) for it in downloads)} blocks")
    findings.note(f"{sum(it.by_multicast for it in downloads) / 1e6:.0f} MB came by multicast")
    findings.note(f"longest silence: {max((longest_silence(it, calls) for it in downloads), default=0):.2f} s")
    findings.note(f"requests: {dict(Counter(it.status for it in requests))}; {sum(it.whole for it in requests)} whole")
    done, tried = Counter(c.verb for c in calls if c.ok), Counter(c.verb for c in calls)
    findings.note("succeeded: " + ", ".join(f"{done[verb]} of {tried[verb]} {verb}" for verb in tried))
    return findings
