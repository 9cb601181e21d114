# Coming back with a disk that may be old

## The problem

Raft assumes that a member remembers its votes and entries. An edge restored from a backup does not, and
can't tell. With the gate switched off, four tests in `tidecast-fleet/src/tests/disks.rs` fail: a deposed
leader commits through the old disk, and an old disk with a lagging edge elects a leader that lacks a confirmed title.

## A floor, not a copy

A restarted edge surveys the others for the highest vote and log. It could copy that log, which needs a
second replication path. Instead it only refuses leaders and candidates below what it found, and raft
elects the holder and replicates as usual. Each survey replaces the last floor, or an uncommitted entry on
an edge that then died would block elections for ever.

Gating votes is not enough, which was the first plan. An old disk that only *acknowledges* entries gives a
deposed leader a majority, so appends are gated too.

The first survey waits 0.5 s, the longest that a vote is counted, so that an election in which the edge voted
and forgot is over and shows. That is most of the 0.55 s that a restarted edge takes to catch up.

## How many answers are enough

Take three edges with A absent, and B and C holding the same log. Either all three stopped together, or A and B
went on and B was restored from a backup. Nothing that B and C hold tells these apart, so no rule both comes
back without A and survives every lost disk. The same goes for 4 absent of 24, with more disks lost.

| Rule | Result |
|---|---|
| Wait for every voter | Safe. The test with absent edges never comes back |
| Any majority, after 2 s | Two tests fail: an old disk joins a lagging edge, and follows a deposed leader |
| Count only disks that hold every entry known to be committed, after 2 s (7d8f705) | Passed every test and 24 random seeds, then lost a confirmed title under a load average of 400 |
| The same, after 20 s over the number of old disks that it would take | Kept |

The wrong guess was that a backup from the very moment that another edge stopped is a rare coincidence. An idle
log grows by one entry in 10 s, so that moment is 10 s wide, and "back up, stop an edge, publish" is the obvious
drill. The run that lost the title kept no logs, but a test that starts the holder late reproduces the early
return every time with the 2 s wait. Time is not proof, and `docs/fleet.md` states what is left. It makes the fleet
wait longest where the evidence is thinnest: 20 s for 1 of 3, and 2.2 s for 4 of 24.

A change is also confirmed only after it has reached every edge that is up, not a bare majority, so the bad case
needs an edge that was already down. A pulse on disk every second would narrow the 10 s, and was set aside on paper:
edges stopped a few seconds apart would no longer look level.

## Empty disks

An empty disk is a new raft member, which the leader swaps in when the edge answers with another disk ID. That
needs a majority of the old members, so a fleet of 2 that lost one disk was stuck for good, though the other held
everything. Now, when every edge answers and too few disks are left, an empty disk answers for its predecessor
behind the same floor.

Founding needs every configured edge to be empty. With the check relaxed to those that answer, two empty
edges cut off from three founded a second fleet. Founding on a majority was set aside on paper: it would silently drop all
revocations when two of three disks were lost and the third edge was slow. The price is that a new fleet waits for all its edges.

The switched-off variants were one-line edits, run once against the tests, and are not in the history.
