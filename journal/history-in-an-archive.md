# History in an archive

## The problem

At 44384a4e, restoring the machines and the fleet's folder from one backup served a revoked console while every command exited 0, and a power cut held the fleet until an operator came. From inside, the two look the same.
Surveys, fences, witnesses, receipts, holds, ledgers and records each refined a guess about which had happened, and 64 of this journal's first 250 bugs were in them. The fleet needed to be told: by one store, outside the edges,
in which each slot can be created only once. [The manual](../docs/internals/recovery.md) has the rules. This entry has the choices.

## The archive, or more disks

| Option | Why not |
|---|---|
| An archive beside Raft on disk | Votes stay on disks that can be rolled back, so surveys and fences stay, and there are two histories to reconcile |
| Three or five keepers, or etcd | Their disks can be rolled back too, and nothing would notice |
| **An archive, with Raft only in memory** | Chosen. Its price is that a cold start needs the archive |

## Our own Raft, and not openraft

A trial had shown that openraft works with members that keep nothing. It was still dropped, for reasons that were argued and not measured against each other:

- A rollback with memory is the fault that matters most here, and simulating it means copying a running node. openraft's state is spread over tasks and channels. A state machine with no I/O is copied by `clone`.
- With no runtime in the way, a seed of 70 s of faults takes about 50 ms of one core, which is what makes 100,000 seeds practical.
- The chain already is a log, and its entries are named by hash. What is left to agree on is one small value, so there is no log to match, truncate, compact or send as a snapshot.
  Elections, replication and joint consensus took 833 lines. The store, network and election rules around openraft had taken more.

The cost is that the consensus has only our tests behind it. One proposal is in flight at a time, so edits share entries: 2,000 revocations made at once take under 100.

## Choices within the design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a copy holds | Only committed entries | With accepted entries too, two copies of one group could differ, and a cold start would need Raft's terms on disk |
| Who can make an edge drop entries | Only the archive | A leader could, if it could prove that its chain won. That is the archive's word at second hand |
| What an entry holds | The leader's verdict, with the title as it was listed | Edits that each edge judges make every rule part of the format for ever, as 0.4's three generations of rules were. Replay also took time in the square of the titles |
| Two catalogues | The confirmed one, with each later restriction applied | Intersecting two whole catalogues needs a rule for every field, and a pass over a million revocations |
| Bans that lose their slot | Synced to a second file before the copy is cut | In memory only, a restart at the wrong moment loses them |
| The archive's ID | Beside the chain | As an entry, seeding would take a slot from a running group, and so end it |
| The wait of 2.5 s after a start | Only if some edge did not take part | Always waiting costs every restart of a small fleet 2.5 s, although each edge has dropped its keys before it pledges. Clones are a stated limit either way |
| Checkpoints | None. An edge replays its copy, and reads only the archive's last 32 entries and any new ones | They would help only a fleet that has lost every disk |
| Unknown fields | An edge stops at such an entry | 0.4's leader asked every edge first. With one format there is nothing to ask. The build that adds a second must do so |
| A new map | Waits for the archive, like a grant | A map can admit one relay and drop another, and half a map is not valid |

## The price of nine voters

With every edge voting, 24 edges outlasted any 11 deaths. They now outlast any 4, and up to 19 if most voters live. Of all the ways for 8 of 24 to die at once, 9% take five voters and stop the fleet until one returns.
So a promise has ended: not every minority of the edges may fail. Replacing a dead voter can also make a second fault worse, since its vote may go to an edge that fails next.

The audit's `many-down` killed edges 0 to 6 of 15, which are seven of the nine voters. These replace it, with its crowd, its checks and its bound of 1 s on a channel's gap. A second reader checked the change. Each ran clean on a busy machine.

| Scenario | Fault | Longest gap of a channel, and silence of a console |
|---|---|---|
| `down-in-turn` | The old one, with four voters in each seven. The first seven are down for 16 s and not 22 s, or their votes could go to the second seven | 0.46 s, 2.9 s |
| `many-down` | 16 of 24 edges die, and later 16 freeze | 0.46 s, 3.3 s |
| `site-lost` | One of three sites dies with the leader and the archive, and is later cut off | 0.45 s, 2.0 s |

The audit still counted every edge as a voter, and now counts votes. It allowed an edge with no majority 25 s of sending, and demanded 4 s. It now allows [2 s](waking-with-stopped-clocks.md), with the same slack, and demands 1 s.
Five of its own tests were fitted to those bounds. `no-quorum` and `last-edge` are clean under them. The lab had never told the fleet its sites, so the first of three had eight of the nine votes.

## Wrong guesses

- The design expected about 1,500 new lines in place of 5,400. The crate went from 10,190 lines to 7,739, both without its `tests` folders, and lost openraft and redb.
- The boot witness also carried the settled time of day through a restart. Deleting it made two restarted edges with different clocks refuse good tokens, so that one number is now kept in `settled-time`.
- Sending each edit to the leader by itself overran the transport's limit on streams, and 2,000 revocations at once timed out. Edits within 10 ms now share a message.

## What a second reader found

These were found on real processes, after the seeds had stopped finding any loss. The simulation drew none of these faults.

| Fault | What happened | Fix |
|---|---|---|
| One host has a copy of the archive's folder, and not the mount | It got its seat from the leader, later led, and confirmed four bans into its copy. They lapsed when the edges were rolled back. Only cold starts had checked that voters share an archive | Most voters must find each entry in their own archives, which costs a change one more read and round trip. A leader that gets nothing confirmed hands over |
| The archive is lost with one voter's disk, and another voter is stale | The empty voter fetched the stale copy, and the two counted as most voters for seeding | A copy counts only once it has been level with a leader or an archive |
| The archive's files are zeroed, and the leader restarts | The new leader took the damaged marks for a clone's, and dissolved a healthy group | Marks are sealed, and one that does not open shows nothing |
| The archive is 1 s away | A cold start took a minute, since reads and pledges ran out by fixed timers | Both now last until the next read has ended. A read takes two round trips, where it took five. A start now takes 21 s there, and 7.0 to 8.5 s at 300 ms, where it took 8.7 to 10.9 s |

## A far archive

The simulation had charged a request one delay, however many calls it made, so it never showed those 21 s. It now counts round trips, and these were cut. The savings are counted from the code.

| Change | Round trips saved |
|---|---|
| A read asks for the ID and the entries that it expects, along with the listing. The server's client opens a connection for each call, so those now open at once too | 3 in the first read, and 1 in a voter's read of the `Start` |
| The leader only looks for its own `Start` again. It used to check the entry before, fail to create it, and read it | 2 |
| The `Start` and the first mark skip the check that comes before a write, if the last answer is under two of its own durations old | 2 |
| A founder reads again after 2 s and not 1 s, and a new leader does not yet look for clones, so no write queues behind either | Up to 4 |

On real processes under downloads, with the archive 1 s away, three edges served 7.9 s after a power cut, and two of three after 9.3 s. Before, they took 20.9 and 20.7 s. At 300 ms they now take 3.0 and 6.0 s. Each is one run.

The check was first skipped for any answer under 3 s old. A test then showed a voter writing into a foreign archive that had just been put in place. A near archive now gets every check, and a far one a check that is about three times as old as before.

## A backlog at a cold start

A `Start` follows every entry that the archive lacks, and each of those took a round trip. In the simulation, 200 bans and an archive 60 ms away kept the fleet down for 12.7 s. The options were argued, and only the last was built.

| Option | Why not |
|---|---|
| Write the `Start` first, or the backlog side by side | A power cut then leaves a gap that only the edges' disks can fill, and a wipe of those stops the fleet for good. Two writers could also each win some slots |
| Put the `Start` in the archive's next slot, and propose the backlog's bans again | The founder can't tell a backlog from confirmed entries that a rolled-back archive has lost |
| Each object repeats the rest of its group of 32, and they are written side by side | Safe, but only 16 times as fast, so a long backlog still misses 10 s |
| **One object holds the backlog, under its first slot's name** | Chosen. One create still decides who has those slots |

The other slots of a batch never get objects. That is safe because a writer must first find the entry before its own, and then sees the whole batch. A look at a slot answers with the batch's last entry, so a clone whose chain ends inside a batch
finds that out at its next look at its own last entry. That takes up to 4 s, where a look at the next slot takes 1 s. A batch is written only after the last listed object, so it never covers one.

The price is one more round trip in every later read of that archive, since a listing can't tell a batch from a gap. So only a cold start writes batches, and only of eight entries or more. A running leader still catches up an entry at a time.
A damaged batch stops a cold start however old it is, with an error that names it. Deleting it has the fleet write those entries again.

Seed 914033994 failed with the first form of this. The archive was rolled back, a cold start wrote a batch over the lost slots, and a put from before the rollback then landed on one of them. Without a batch that slot would have been taken.
The archive so held two entries for it, and once the disks were wiped no edge could read it. A batch now counts, and any object among its slots is ignored. Its writer can't have won anything: had the batch been there, the writer would have seen it.
Such a put can also hide a batch from a listing, so a reader fetches each object that is not followed by seven more, where it went by the next one alone.

Simulated tests hold a start to 10 s with 200 bans at 60 ms and 1,000 at 300 ms. They also wipe every disk, move the archive, damage a batch, and restore an image from the middle of one. No batch has been timed on real processes.

## What holds in the end

The runs on real processes are in the checks of [the merged fleet](checking-the-merged-fleet.md) and of [the release](checking-the-release.md).

| Fault | Verdict | Shown by |
|---|---|---|
| Every machine loses power | Holds, with the archive up to 1 s away | `most_voters_serve_again_after_a_power_cut_with_a_ban_whose_command_was_killed`, `a_fleet_serves_10_s_after_a_power_cut_however_many_bans_its_archive_has_missed` |
| Edges are wiped or rolled back | Holds | `machines_and_folder_that_are_restored_together_under_a_download_lose_no_ban_of_any_folder` |
| The archive is lost or rolled back | **Misses** if former voters start from it without asking a present one. They do so if none is in reach, if they were removed, or if their configs name none | `commands/seeding.rs`, and the expected failure `so_does_a_founder_whose_config_is_rolled_back_too` |
| One of three sites is lost | Holds. Consoles lost 0.6 s at most, but up to 7.9 s on overloaded cores | The last check, and `the_loss_of_a_site_with_the_leader_and_the_archive_stops_no_other_edge` |
| 16 of 24 edges die | Holds | The audit's `many-down` |
| 100,000 seeds | Holds | [The last sweeps](simulating-the-fleet.md#the-last-sweeps) |
