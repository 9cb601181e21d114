# Simulating the fleet

Until 0.5 the real log had never run on seeds. The simulation had a model of it, which elected in 0.6 s and never lost a disk, and the fleet's own tests used real sockets and time.
`tidecast-fleet-sim` now drives the same `Node` that an edge runs, and `tidecast-sim` runs its downloads on that.

## What the seeds found

| Sweep | Failed | Cause, and fix |
|---|---|---|
| First 1,000 | 337 | A ban's command returned when every edge had the ban, but before each knew that it was confirmed. It now waits for both |
| Next 15,000 | 28 | A leader that was rolled back with its memory gave seats to new members in the 100 ms before it noticed, which revived a dead group and **lost a confirmed change**. A member is now seated only after 200 ms |
| | | A leader took the time from edges that had been paused with it, and then gave it back to them. It now takes only a time that has lasted |
| | | A displaced leader with slow disks kept looking at a slot of its own, and so never saw its clone. It now looks past its whole chain |
| | | A new era skipped ahead, so `revoke` returned while an edge that was cut off began an old epoch. Each new era now waits as a cold start does |
| | | No leader could be elected while the only edge that reached a quorum was behind it. A voter that refuses now passes on what it has accepted |
| 8,000 | 4 | Edges that could not win kept putting off the campaign of the one that could. An edge now gives way only once |
| 8,000, twice | 3 and 2 | A leader with a stopped clock passed its time to an edge that had just started, since it waited for two edges to be ahead. It now checks each answer to its heartbeats. It also took the time from one edge when all the others had dropped theirs |

Some failures were the checker's. An edge that follows a leader in the 100 ms before that notices its pause gets the leader's 2 s. A fleet whose archive is lost before any edge has read it has nothing to seed from.
Where copies conflict, the simulated operator now picks one, as the manual asks.

## The long sweep

Of 100,000 fresh seeds from 880000000, run on b0dedfbe, five failed. Any fix changes every seed's run, so their passing now shows little. Three scripts in `faults/clocks.rs` failed before these fixes, and pass after them.

| Seed | What happened | Fix |
|---|---|---|
| 880037350 | A fleet was cloned between its `Start` and its first epoch. That epoch begins at once, so both clones used its number | The first epoch is marked before any edge is current. One that follows a gap is not, since keys can't wait for the archive |
| 880056848 | A displaced clone with slow disks served on. Its chain had run past the archive's end, which is where it looked | It also looks at the first slot that it has not stored |
| 880031953, 880042484 | An edge read the time from a leader that had just woken, and kept it a moment past 2 s, or was elected and passed it on | A read's time lasts 1.8 s, and a new leader drops a time that nothing has borne out since |
| 880064559 | By its trace, the same for admissions. It has no script | An edge's first read keeps it current for 1.8 s |

These fixes were held back for a while, since seed 2059 of the consoles' recovery failed with them. The guess was that they made cold starts slower. They did, but only for the founder and only by 0.19 s:
its first read was dropped, and it waited a whole period for the next. That is mended. In that seed the fleet was back 19 s before the console was judged, and the fault was the console's, whose own slow leaves tripped its breaker.

Three more faults of the product followed. Each has a script that failed before its fix.

| Found by | What happened | Fix |
|---|---|---|
| 990030463, one of the next 50,000 | The archive went down just after the leader gave an edge a vote. That edge had no seat yet, so it called itself unready until the archive returned. The checker was suspected, and was wrong too: it waited for the change to end | An edge needs a seat only once its vote is confirmed. With the archive down, the checker wants every edge ready, and the change must end once it is back |
| The script for 880031953, once a cold start's timing had moved | The fix for that seed had a hole. A datagram that showed no time left its sender's earlier agreement standing, and so bore out the wrong time | Only an edge's last datagram counts, and for passing a time on, only one that came 0.5 s after the reading |
| 200003577 and 200005900, which harm the archive and the disks together | Only memory held that a damaged copy does not count toward seeding. Filled from a stale voter and restarted, it counted again, so `seed-archive` could drop a confirmed ban with no flag | That is synced before the copy is filled |

Damage to an entry's length can look like a torn write, and such a copy still counts, as an old disk does.

## The second long sweep

A sweep from 470000000 was stopped after about 25,000 seeds, of which four had failed.

| Seed | What happened | Fix |
|---|---|---|
| 470014250 | A clone's `Start` waited 3.7 s for a slow disk, while the other fleet started after it and confirmed a ban. The clone then served without it. To make cold starts quick, we had stopped a new group from looking at the next slot for 4 s | It leaves the looks out only between writes that follow each other. A script fails without this |
| 470014992, 470018113, 470025286 | The healed fleet seemed stuck. In the two that we traced, a leader had begun to write a backlog of entries just before a far archive came near again, and the simulation charged all those round trips at the old distance | Each round trip now takes as long as one then does |

The last three do show a limit of the product. A backlog goes to the archive in one request, an entry at a time, and none of it is confirmed until all is. A group that is starting waits for that too.

The sweep began again from 471000000, on 903c4b9d, and one of its 100,000 seeds failed. They had 2.3 million faults and 5.3 million confirmed changes, and took two CPU hours. Seed 471037400 was the checker's fault: a machine woke with stopped clocks and was frozen again in the same instant, and its 2 s ran out before it had run at all. A freeze within 100 ms of waking now puts them off. Our first fix allowed one at any time in the 2 s, which its second reader found wider than its cause.

## What the seeds draw

Commands now also withdraw and publish titles, move their release times, and set or call off a branch's move. Each is a ban or a grant, and is checked as a revocation is. Faults now include `continue-without` and a far archive.
A fifth of the seeds harm both the archive and the disks. Those leave out any fault after which neither the archive nor most voters would have a confirmed change, since that is a stated limit. They don't move the archive.
Token keys, certificates and maps are not drawn.

## Planted breaches

`Rule` lists 19 rules, and a node breaks one if its host says so. With every fault drawn in every run, 13 of the first 18 were caught within 4,000 seeds, some only after 2,000. Two changes helped: most seeds now draw from only a few kinds of fault,
and the rate of faults varies 32-fold, since a repeated epoch needs 15 s of calm to come into use. Eleven rules are now caught by seeds of chosen faults. The other eight need three or four events in order, and have scripts:
a small group, a change of voters, a replaced archive, a copied one, a conflicting `Start`, idle clones, an edge left behind, and a machine that wakes cut off. So the sweeps say less about those eight.

## The old tests

The tests of certificates, connections, wall clocks and late commands still run on real sockets. `nothing_confirmed_is_lost` now harms any disks, and not only a minority. The others are in `tidecast-fleet-sim/tests/faults`.

| Old file | Its faults are now played in | The promise |
|---|---|---|
| `disks`, `holds`, `contradictions`, `histories` | `disks`: all 250 mixes of running, restarted, old, empty and damaged edges, cut-off empty disks, edges left out, a losing tail. `clocks`: jumps and rollbacks with memory | Stricter: the fleet must serve with the ban and no command, where it had only to stop |
| `epoch_numbers` | The same mixes, and `clocks` | The same. Numbers no longer depend on wall clocks |
| `elections`, `outages`, `currency` | `leaders`, `commands`, and `keys_and_elections_need_no_disk` | The same, but that [a lease ends sooner](waking-with-stopped-clocks.md) with no quorum |
| `members` | `members` | The same. Old backups need no command |
| `clocks`, on pauses | `clocks` | The same, and 2 s where it was 25 s |
| `undoing`, `stamps` | `commands`, and `old_commands` on real sockets | A late revocation is now refused whole, and its command asks again |
| `restores`, and the tests of marks, receipts, advice and snapshots | Nothing is left for them to drive. Their histories of lost disks are what the seeds draw | No confirmed change is lost, so none needs restoring |
| `log`, `upgrades` | `tidecast-migrate`'s tests, `history/tests.rs`, and every flipped byte of a copy | The leader no longer asks whether each edge can read a change |

`an_edge_speaks_only_for_itself_and_its_own_fleet` is gone, since no message names its sender any more: the certificate does.

In `tidecast-sim`, five tests that pin a seed changed their results when the first epoch moved by a fraction of a second. The first epoch is now fixed where the model had it, which brought four back unchanged.
The fifth asserts that a late forgery can still pass. Its seed no longer shows that, nor did 400 others with the same scenario, so it now gives the capped home 30 twins, with which about one seed in 30 does.

## A fresh sweep

2b575f9c was the first form of the change that writes a cold start's backlog as one object. Of its 100,000 seeds from 914000000, five failed. None lost a ban or a change. Four fail without it too.

| Seeds | What failed | Cause, and fix |
|---|---|---|
| 914030488, 914035120, 914059994 | A key was used too long after it was committed | [A wrong time spread](waking-with-stopped-clocks.md#three-ways-in-which-a-wrong-time-lasted), in three ways |
| 914036243 | The healed fleet did not serve | Neither the moves nor the removal mattered. A group that had yet to serve gave a vote to a new edge, whose copy did not yet count toward seeding since it had never been current. The archive was then lost, and `seed-archive` needed that copy. A change of voters now waits until most of each set have copies that count. A script fails without this |
| 914033994 | The fleet never served again | [A late put landed within a batch](history-in-an-archive.md#a-backlog-at-a-cold-start). A script fails without its fix |

## The last sweeps

Of 100,000 seeds from 1207000000, run on 36374aa3, two failed.

| Seed | What happened | What changed |
|---|---|---|
| 1207061566 | An edge started as all the others were rolled back with their memory. It made two reads before the leader noticed, and only the first was doubted, so it admitted consoles for 2.05 s | Every read in an edge's first 0.2 s of being current lasts 1.8 s. A script fails without this. The test of stragglers now runs for a second first, or its planted breach would not show |
| 1207088605 | Two removed edges still ran. The archive was rolled back to when they voted, while the only present voter was paused, and they began a second history | That is a stated limit. The seeds now leave out such harm whenever former voters could start without a present one |

All 100,000 from 1311000000 then passed. But the second reader found that exclusion wider than the limit, and **lost two bans on real processes** inside it. A fleet of one grew to three, and its first edge and the archive went back to before that.
That edge's history named no other, so it asked nobody and started alone, with both later voters in reach.

A cold start now also consults the edges of the config. All 100,000 seeds from 1422000000 passed with that.
If the config is as old as the disk, the bans are still lost, which is a known issue. The edge would have to answer edges that it has never heard of, and every start would wait about 2 s for their calls. That was not built.

The seeds now draw that harm, and keep the present voters in reach until the archive is whole. Planting the old behaviour at first showed nothing, because no seed had ever added an edge to a fleet of one. With that mended, 8 of 2,000 chosen runs catch it.

One of the next 100,000, from 1533000000, failed. In 1533054716 a lone voter lost an edge's addition with its memory. Its next start knew of no straggler, so the new edge missed bans for under 2 s. An edge now serves only once its addition is confirmed, and a script fails without that.

**On e127669d, all 100,000 fresh seeds from 1755000000 passed.** They had 2.3 million faults and 5.3 million confirmed changes. Two of these five sweeps found a fault of the product, so more seeds may well find another.

About 1.1% of seeds take over 10 s to settle once their faults end. All seven that we traced had clones, whose fleets back off for up to 16 s.
