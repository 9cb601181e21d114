"""Promise 4, from the epoch that the fleet confirmed and the times at which the capture shows each epoch."""

from .events import Events
from .findings import Findings, Json
from .frames import EPOCH_S
from .timeline import SLACK_S

WITH_QUORUM_S = 25.0
# The 25 s count from the commit, which the record does not show, and which may take an election.
COMMIT_S = 2.0
MOST_KEYS = 3
# A console on a busy host reads its packets late. One key too many shows as a whole epoch.
READ_LATE_S = EPOCH_S / 2


def check_lockouts(
    events: Events, rows: list[Json], epochs: dict[int, tuple[float, float]], findings: Findings
) -> None:
    """`epochs` has the times of each key sequence number's first and last packets."""
    consoles = {row["console"]: row for row in rows}
    confirmations = [confirmation for event in events.revocations() for confirmation in event["confirmations"]]
    confirmed = {name for confirmation in confirmations for name in confirmation["consoles"]}
    for name, row in consoles.items():
        if row["outcome"] == "revoked" and name not in confirmed:
            findings.breach("unconfirmed", f"the revocation of {name} was never confirmed")
    longest = 0.0
    for confirmation in confirmations:
        locked_from = confirmation["locked_out_from"]
        earlier = {sequence: used for sequence, used in epochs.items() if sequence < locked_from}
        readable_until = max((last for _, last in earlier.values()), default=0)
        # The rows count any block that a member gets as an opened packet, even by unicast while channels are silent.
        # So where channels stop early, the limit is when its keys were due to end.
        # Sequence numbers jump after an outage, but no more than the lease's epochs can be left unsent.
        due = [first + EPOCH_S * min(locked_from - sequence, MOST_KEYS) for sequence, (first, _) in earlier.items()]
        cut_short = locked_from not in epochs or epochs[locked_from][0] > readable_until + SLACK_S
        keys_end = max(readable_until, due[-1]) if due and cut_short else readable_until
        sent = f"epochs before {locked_from} were sent until {readable_until:.3f}"
        if readable_until > confirmation["at_s"] + EPOCH_S + SLACK_S:
            findings.breach("early-confirmation", f"{sent}, though confirmed at {confirmation['at_s']}")
        for name in filter(consoles.__contains__, confirmation["consoles"]):
            asked, opened = consoles[name]["revoked_s"], consoles[name]["last_decrypt_s"] or 0
            if opened > events.awake_after(name, keys_end) + READ_LATE_S:
                findings.breach("opened-after-lockout", f"{sent}, but {name} opened a packet at {opened}")
            if asked is not None and events.majority_around(asked):
                longest = max(longest, readable_until - asked)
                if readable_until > asked + WITH_QUORUM_S + COMMIT_S:
                    findings.breach("late-lockout", f"{sent}, though {name} was revoked at {asked} with a quorum")
    if confirmations:
        findings.note(f"{len(confirmations)} confirmations; longest lockout on the wire with a quorum {longest:.2f} s")
