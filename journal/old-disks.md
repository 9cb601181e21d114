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
return every time with the 2 s wait. Time is not proof, and `docs/internals/recovery.md` states what is left. It makes the fleet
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

## The timer goes, where one disk is enough

The wait of 20 s for 1 of 3 was shown to do worse than lose a title. With A cut off rather than stopped, B and C went on after
the wait. When A came back, it served from another catalogue, and gave keys to a console that was revoked later. From reading, its
state machine had already applied the indexes that the leader overwrote, and so skipped the new entries. Raft never checks for this,
because it can't happen when disks are honest.

| Option | Why or why not |
|---|---|
| A longer wait | Any timer gives up the change in the end |
| Always wait for every voter | 20 of 24 would never come back by themselves |
| Tell an old disk by its inode, ctime or the machine's boot ID | Not enough here, though `restoring.md` uses it. A snapshot that is rolled back below the file system keeps all three, and a reboot changes one with no restore |
| No timer where one old disk is enough, and a command for the operator | Kept |

The price is real: in a fleet of 3 with one edge down, restarting a second now stops the fleet until someone acts. No rule avoids that, as
the restarted edge and the running one hold exactly what they would hold after the triple fault.

### The fence

The first plan was only to compare entry IDs when A returns. On paper that fails twice. B has forgotten the term that it shared with A, so it
can be elected in that term again and write other entries under the same IDs. And A may have the higher term, win the next election, and
overwrite what B and C have confirmed since. So a fleet that goes on without certainty jumps its term to the next multiple of a million.
Edges that recover together take the fence from each other's reports. Otherwise each of 20 would see the last one's term, jump again, and depose its leader.

### What the contradicted edge does

It could set its log aside and rejoin by itself. That would hide from the operator that titles were lost, and so it stays stopped. Its revocations
go to the leader without anyone asking, because a lost one is a leak. Its titles do not: the name may have been given
other bytes since.

A snapshot has no entries to compare. Recording each fence in the state would make that check exact, and was left out to keep the state small. The
check is instead that the snapshot has every title, every revocation and the last of the marks in `restoring.md`.

An edge may also hold a confirmed revocation without having heard that it was committed. So whenever a new leader is about to overwrite its
uncommitted entries, it submits the revocations among them again.

### Checks

`tests/contradictions.rs` plays the triple fault with the edge cut off, restarted, and behind a snapshot. With the check switched off, both of its
tests of a returning edge fail, and with the fence switched off, one does. 32 seeds of the chaos test lost
nothing. One wrong guess showed on 2 cores shared with 16 busy loops: the command asked the other edges once, missed one that had only just
started, and told the operator that no edge was waiting. It now looks for 3 s.
