"""When keys and channels were in use: promise 4's epochs, the schedule, gaps at failover, double and lone senders."""

import math
from array import array
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import groupby, pairwise
from typing import NamedTuple

from .events import Events, Outage
from .findings import Findings
from .frames import EPOCH_S, Layer
from .keys import Key, Opened
from .pcap import Datagram

# Packets are stamped after they are sealed, and edges' clocks differ a little.
SLACK_S = 1.0
FAILOVER_S = 1.0
# An edge whose last packet was longer than this before its fault had already stopped that channel.
SENDING_S = 0.3
# A peer counts as down after 0.6 s, and a busy host signals and notices late.
STOPPING_S = 2.0
# An edge that no longer hears most voters trusts its time for at most this long.
LEASE_S = 2.0
# It goes on for this long at least, so that a few lost packets stop no channel.
KEPT_S = 1.0
DOUBLED_S = 3
# A sender this far ahead of another discloses keys that the other has yet to use.
CLOCKS_APART_S = 0.15
# A sender's earliest packet shows its clock only if it sent enough for one of them to be on time.
CLOCK_PACKETS = 20

Spells = dict[int, list[tuple[float, float]]]
"""The starts and ends of spells of time, by edge."""


def edge_of(source: bytes) -> int:
    """Edge N sends from 198.18.0.N+1."""
    return source[3] - 1


class Gap(NamedTuple):
    seconds: float
    start: float
    channel: str
    old_sender: int

    def follows(self, outage: Outage) -> bool:
        return self.old_sender in outage.edges and -SENDING_S < self.start - outage.start < STOPPING_S


@dataclass
class Track:
    """One channel's packets, over all of its layers."""

    times: "array[float]" = field(default_factory=lambda: array("d"))
    senders: list[int] = field(default_factory=list)

    def takeover_gaps(self, channel: str) -> list[Gap]:
        """Pauses after which another edge went on."""
        packets = sorted(zip(self.times, self.senders, strict=True))
        return [Gap(end - start, start, channel, old) for (start, old), (end, new) in pairwise(packets) if old != new]

    def doubled_runs(self, without_majority: Spells) -> list[tuple[int, int]]:
        """The start and length of each run of seconds in which two edges both sent throughout.

        An edge with no majority keeps its channels for its own members, so `check_senders` judges its packets.
        """
        quarters: dict[int, set[int]] = defaultdict(set)
        for at, sender in zip(self.times, self.senders, strict=True):
            if not any(start < at < end for start, end in without_majority[sender]):
                quarters[int(at * 4 // 1)].add(sender)
        shared = Counter(quarter // 4 for quarter, senders in quarters.items() if len(senders) > 1)
        doubled = sorted(second for second, count in shared.items() if count >= 3)
        runs = (list(run) for _, run in groupby(enumerate(doubled), lambda pair: pair[1] - pair[0]))
        return [(run[0][1], len(run)) for run in runs]


class Timeline:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._tracks: dict[bytes, Track] = defaultdict(Track)
        self._used: dict[Key, tuple[float, float]] = {}
        # By edge, the start of the epoch that its earliest packet implies, and how many it sent.
        self._starts: dict[Key, dict[int, tuple[float, int]]] = defaultdict(dict)

    def add(self, opened: Opened, datagram: Datagram, at: float) -> None:
        key, layer, edge = opened.key, Layer.of(opened.key), edge_of(datagram.source)
        track = self._tracks[layer.channel]
        track.times.append(at)
        track.senders.append(edge)
        start, packets = self._starts[key].get(edge, (math.inf, 0))
        self._starts[key][edge] = (min(start, at - layer.due(opened.number)), packets + 1)
        first, last = self._used.get(key, (at, at))
        self._used[key] = (min(first, at), max(last, at))
        if not key.first_number <= opened.number < key.first_number + layer.packets:
            self._findings.breach("key-range", f"{key} sealed number {opened.number}, another epoch's, at {at:.3f}")

    def check_epochs(self) -> None:
        """No key, and no epoch fleet-wide, outlasts its 10 s or the start of the next."""
        for key, (first, last) in self._used.items():
            if last - first > EPOCH_S + SLACK_S:
                self._findings.breach("key-too-long", f"{key} was used from {first:.3f} to {last:.3f}")
        epochs = [(sequence, *used) for sequence, used in self.epochs().items()]
        for index, (sequence, first, last) in enumerate(epochs):
            successor = min((start for _, start, _ in epochs[index + 1 :]), default=last)
            if last > min(first + EPOCH_S, successor) + SLACK_S:
                evidence = f"epoch {sequence} ran from {first:.3f} to {last:.3f}; the next began at {successor:.3f}"
                self._findings.breach("key-outside-epoch", evidence)
        longest = max((last - first for _, first, last in epochs), default=0)
        self._findings.note(f"{len(epochs)} epochs, the longest in use for {longest:.2f} s")

    def epochs(self) -> dict[int, tuple[float, float]]:
        """The times of each key sequence number's first and last packets."""
        uses: dict[int, list[float]] = defaultdict(list)
        for key, used in self._used.items():
            uses[key.sequence] += used
        return {sequence: (min(times), max(times)) for sequence, times in sorted(uses.items())}

    def check_clocks(self) -> None:
        """Edges that send under one key keep one schedule, whatever their wall clocks say."""
        widest = 0.0
        for key, edges in self._starts.items():
            starts = {edge: start for edge, (start, packets) in edges.items() if packets >= CLOCK_PACKETS}
            apart = max(starts.values(), default=0) - min(starts.values(), default=0)
            widest = max(widest, apart)
            if apart > CLOCKS_APART_S:
                self._findings.breach("clocks-apart", f"edges {sorted(starts)} sent {key} {apart:.3f} s apart")
        self._findings.note(f"senders under one key were at most {1000 * widest:.0f} ms apart")

    def _without_majority(self, events: Events) -> Spells:
        edges = {edge for track in self._tracks.values() for edge in track.senders}
        return {edge: list(events.spells_without_majority(edge)) for edge in edges}

    def check_senders(self, events: Events) -> None:
        """An edge that is down sends nothing. One with no majority takes on no channel, and stops with its lease."""
        longest = 0.0
        for edge, spells in self._without_majority(events).items():
            for channel, track in self._tracks.items():
                times = [at for at, sender in zip(track.times, track.senders, strict=True) if sender == edge]
                sent = f"sent on channel {channel.hex()}"
                for start, end in events.down_spells(edge):
                    if late := [at for at in times if start + STOPPING_S < at < end]:
                        evidence = f"edge {edge}, down since {start:.3f}, {sent} at {late[0]:.3f}"
                        self._findings.breach("sent-while-down", evidence)
                for start, end in spells:
                    kept = any(start - SLACK_S < at <= start + STOPPING_S for at in times)
                    last = max((at for at in times if start < at < end), default=start)
                    longest = max(longest, last - start)
                    if last > start + (LEASE_S + SLACK_S if kept else STOPPING_S):
                        whose = "its own" if kept else "not its own"
                        evidence = f"edge {edge}, out since {start:.3f}, {sent}, {whose}, until {last:.3f}"
                        self._findings.breach("sent-without-majority", evidence)
        self._findings.note(f"longest sending without a majority {longest:.2f} s")

    def check_kept(self, events: Events) -> None:
        """When the fleet loses its majority, no edge can take a channel over, so those that are up go on a while."""
        for start in events.lost_majorities(KEPT_S + SLACK_S):
            end = start + KEPT_S + SLACK_S
            sent = [
                (at, edge)
                for track in self._tracks.values()
                for at, edge in zip(track.times, track.senders, strict=True)
                if start - SENDING_S < at < end
            ]
            up = {
                edge
                for edge in {edge for at, edge in sent if at < start}
                if not any(down < end and start < back for down, back in events.down_spells(edge))
            }
            last = max((at for at, edge in sent if edge in up), default=end)
            if last < start + KEPT_S:
                evidence = f"edges {sorted(up)}, with no majority from {start:.3f}, sent nothing after {last:.3f}"
                self._findings.breach("channels-dropped", evidence)

    def check_channels(self, events: Events, longest_with_members: float) -> None:
        """The capture doesn't show members, and a channel that had none may restart on another edge.

        So a gap counts only if it begins as its sender fails, and for no longer than the fabric saw any member wait.
        """
        failovers, without_majority = events.failovers(), self._without_majority(events)
        gaps = [
            gap._replace(seconds=min(gap.seconds, longest_with_members))
            for channel, track in self._tracks.items()
            for gap in track.takeover_gaps(channel.hex())
            if any(map(gap.follows, failovers))
        ]
        for gap in gaps:
            if gap.seconds > FAILOVER_S:
                evidence = f"channel {gap.channel} was silent for {gap.seconds:.2f} s from {gap.start:.3f}"
                self._findings.breach("channel-gap", evidence)
        runs = [
            (length, at, channel)
            for channel, track in self._tracks.items()
            for at, length in track.doubled_runs(without_majority)
        ]
        for length, at, channel in runs:
            if length >= DOUBLED_S:
                self._findings.breach("double-rate", f"channel {channel.hex()} for {length} s from {at}")
        worst = max(gaps, default=Gap(0, 0, "", 0))
        self._findings.note(
            f"{len(self._tracks)} channels; longest gap at a failover {worst.seconds:.2f} s"
            f" (at {worst.start:.1f}); longest double rate {max(runs, default=(0,))[0]} s"
        )
