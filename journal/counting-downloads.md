# Counting finished downloads as a set

## The problem

Each edge added to its own counters, and then asked the others what to take back, through witnesses, marks and provisional tallies ([bug 1126](bugs/bug-1126-counts-through-a-death.md)).
Whatever named a count could die before the question came, so [two miscounts stayed](bugs/bug-1285-two-miscounts-that-stay.md). With three real edges of 0.6, of which one was cut off for 8 s, killed and started, `status` counted 178 of 174 downloads.

## The design

[The manual](../docs/internals/counts.md) has it. An ID names a last report, every edge has every recent ID, and the total is the size of that set. The same run now counts exactly.

| What else was weighed | Why not |
|---|---|
| Keep every ID for good | Five million take 40 MB with nothing else, and a fleet's life has no bound. |
| An ID of only the console and its title | A console could then add only one. But a second download would count or not by whether the first was still remembered. A ration for each console bounds a liar instead. |
| Each edge sums its first tries, and only repeats are a set | It needs little traffic. But a reader adds figures of different moments, so it can see a download twice, and the repeats must still be folded some day. |
| One edge owns each ID, by its hash | Every change of the fleet moves the owners. |
| A checkpoint for each edge | Two fleets' worth of sums would merge exactly, but each edge would keep 24 sums for each link. |
| The time of day for the horizon | One wrong clock would put the horizon in the future, and every later record would be refused. |
| The later checkpoint stands | An edge with a new disk would wipe the fleet's sums. So the one with more downloads stands. |

## What the seeded test found

`finished_sets.rs` plays cuts, old disks and new disks against a plain set. It failed the first design twice.

- An edge came back, heard a later clock, and at once added its uncopied records to its checkpoint, before it had heard of their repeats. That counted them twice. A set whose clock jumps now waits a minute.
- A record that was stamped by a stale clock was taken by one edge just before all moved their horizons, and was lost, though its console had been told that it was counted. An answer now vouches only for the last 20 s.

Real edges found a third. A new disk was not given the last 2 s of records while the clock stood still, and showed 145 of 157 once the others were stopped. A second that the asker wholly lacks is now always sent.

## Bytes

The first plan was to count a title's bytes from the records, and running downloads as a gauge. That loses every download that is abandoned or resumed by a new process, counts twice what an edge of 0.6 had counted of a download under way, and gives Prometheus no rate.
So edges still count from report to report. The doubt was whether the old edge had counted a report that it never acknowledged. The console now names the last report that it *sent*, which removes the doubt at the price of missing that report when its edge is dead.
A console of 0.6 names only what was acknowledged, so its first report after a move only sets the base.

The records state whole downloads, so both figures are lower bounds, and `status` takes the greater. Through kills and pauses the lab's three tests still find the bytes within 1%.
A title that also has downloads from 0.6 gains nothing by that. In an upgrade that killed two of three edges, under downloads of one report each, one run counted all 263 downloads and 97.3% of their bytes.

## Prometheus

It adds up the edges, so it can't use a union. An edge takes credit for a first try that another edge has within 2 s. Any other record counts after 30 s if it has stayed the only one.
Letting the lowest try win would miss fewer, but a first try that returns from a cut could then count after its repeat had.

## Edges of 0.6

They count in their own totals, and ask by heartbeat whether another edge has had a repeat's previous try. Until the history's format is raised, edges of 0.7 [do the same](bugs/bug-1484-counts-with-no-copy.md), and ask for three rounds before they count a repeat. All of that can go with the support for 0.6.

## Cost

`finished_scale 5000000 SECONDS`, an example in `tidecast-sender`, counts five million downloads in so many seconds, below 16,000 links. It runs 24 edges' sets in one process, so the bytes that are sent have no headers. Each edge's share was:

| Seconds | Memory | File, and afterwards | Written | Sent | CPU |
|---|---|---|---|---|---|
| 5,400 | 26 MB | 7.3 and 0.5 MB | 0.4 MB/s | 0.7 Mbit/s | 1.3% of a core |
| 600 | 73 MB | 30 and 2.4 MB | 3.2 MB/s | 5.9 Mbit/s | 11% |

The table is from one run of each size, on busy cores, and from before sets had lineages. The longest single step was 0.27 s at 930 downloads a second, and 0.86 s at 8,300. That holds up `status`, and no shard.
