# A map's differences, and checkpoints

**The problem.** Each `network set` put the whole map in the history, and every start and every command replayed them all. With 16,000 links, `status` took 0.2 s after one map and 4.9 s after twenty.
Raising the limit to 200,000 links made it worse in a second way. Each edge read such a map four times on the thread that also sends heartbeats, so two of them cost six elections.

## Differences

| Option | Verdict |
|---|---|
| Only an encoding: entries are opened into whole maps, and nothing else changes | Opening an entry then needs the state before it, and each of the four readers builds the map again |
| Stable indices, so that a change touches only its own links | `network show` would lose the file's order, and equal files would give unequal maps |
| A persistent map whose changes cost only their size | Inserting one link renumbers the parents of all that follow it, so the usual change is not small |
| **An edit that lists stretches to keep and items to put, and names its base and its result by their hashes** | Chosen |

The hashes let the leader judge a change without building a map. The edge that takes the command works the change out on another thread, and checks that it leads to the map. So commands of 0.6 get differences too.
A state only collects changes, and builds the map once at the end of a batch of entries. That is what keeps a new edge, which has no checkpoint, from paying for every night of the fleet's life.

A change names the relays that it drops, so that the ban can act on the confirmed map, which is not its base. If it loses its slot, the *whole* map returns, since the winner may lack its base.
Such a map used to yield to any other that had landed since the fork, which [lost a ban](bugs/bug-1720-older-map-readmits-a-relay.md).

## Checkpoints

[The archive's design](history-in-an-archive.md) had left them out, as they "would help only a fleet that has lost every disk". That was a wrong guess: the cost was in replaying the *local* copy.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it is | Beside each copy, and never sent | In the archive or between edges, it would be a second source of truth, and a removed edge could ask for it |
| How it is tied to its entries | By a hash of all their hashes | The last entry's hash vouches for the rest only to a reader that opens them. A damaged copy would have counted toward seeding |
| Which builds read it | Only the version that wrote it | Another may derive more from the same entries, as 0.7 does products. An upgrade costs one replay |
| Who writes it | A task of its own | On the thread that syncs entries, a ban would wait for a million revocations to be written |
| When | After 128 entries, or an eighth of its own size in new ones | On a timer, a large state would be written for nothing |
| Whether entries leave memory | No | The node mends its copy from them, and does no I/O |

A checkpoint is no quicker to read than its entries if the state is as large as they are. With 500,000 revoked consoles, it took `status` only from 1.1 s to 0.9 s. But a command only needs its copy's last entry, unless the fleet has more.
So a checkpoint has a cover of its own, which names its entries, and `status` then takes 0.05 s. A start of three such edges took 6.6 s with no checkpoint, and 4.6 and 6.1 s with one.

One pass of BLAKE3 over the copy still grows with age, and so does the table of decided edits, by about 20 bytes for each. The index of builds' indexes and the unfinished lists moved from `Chain` into `State`, so that a checkpoint is just a `State`.

## A lower rate

An edge serves each link at the lesser of its confirmed rate and its latest. Taking the lowest of all that wait, as is done for bans, would make a mistyped rate last until the archive returned.
With the archive's site cut off, a real home of 20 Mbit/s followed its link to 10 Mbit/s, then to 1 kbit/s for 25 s, and was back at its rate within a second of the undoing.

A lower rate does not wait for clones to stop, since it shuts nobody out. It acts early only in the new format: edges of 0.6 would keep the confirmed map, and edges with different maps each take a link for their own.

## Measurements

These are from the dev profile, on three cores of a machine whose load was two to five times its cores. `map_speed`, an example of `tidecast-trust`, gives the first table, for 200,000 links and 400,000 prefixes.

| Work | Time |
|---|---|
| Apply one change, in which every index moves | 160 to 180 ms |
| Apply 365 such changes at once | 1.9 to 2.2 s |
| Compare two maps | 120 to 140 ms |

The first change is what the node's thread now stands still for, once for each `network set`. Reading the 10 MB of such a map at memory's speed would take a few milliseconds. The rest is 400,000 small allocations, and sorting the prefixes.

Three real edges shared the three cores:

| | Whole maps | Differences and checkpoints |
|---|---|---|
| `status` after 1 and 20 maps of 16,000 links | 0.20 and 4.94 s | 0.12 and 0.09 s |
| What one changed rate adds to the history, at 199,000 links | 9.6 MB | 470 bytes |
| Elections in setting that map twice | 6 | 0 |

## What the simulation draws

Operators keep a file of the map, and set all of it to drop or add a relay or to slow a link. Rival studios publish builds of two products, give products and take each other's names.
Machines store checkpoints at random, which are then damaged, or swapped for any other that was ever stored. After each harm to a disk, and at random, that disk is read with and without its checkpoint.

Of 150 seeds, these failed when one thing was broken on purpose:

| Broken | Seeds |
|---|---|
| A checkpoint leaves out the products | 115 |
| It has entries that are not confirmed | 61 |
| It is not compared with its entries | 5 |
| A dropped relay waits for the archive | 10 |
| A lower rate does | 8 |
| A lost map yields to any other | None, so a script plays that |
