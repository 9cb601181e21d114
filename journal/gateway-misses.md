# A miss in the gateway costs unicast, never an error

## The problem

A cache asks for one slice at a time, has no connection open in between, and cuts its client off at the first 503. In a full store, the gateway had to refuse either the cache's next slice or the title that wanted its room.
So `slices.rs` predicted from sizes and timers whether a cache would return ([500](bugs/bug-500-paused-cache-lost-its-title.md)). Two known issues were cases in which it predicted wrongly.

## The design

The store evicts the least recently read title that has no open response. A response that still finds no room gets a download of its own, by unicast, whose sink is memory.
It wants 1 MiB ahead of its client, and drops each block once it is sent. The same writer serves it, so bans, drips and `--max-rate` hold as they do for a stored title.

| Option, not built | Why not |
|---|---|
| One download in memory for all of a title's responses | A download brings each block once, so a block that one response had dropped could not be had for the next |
| Keep 503 for a request for the whole title | It is still a refusal that another client caused. Instead such a response looks for room every 5 s, and then goes on by channels |
| Serve whole a title that can never fit | Every home with too small a store would take all of it by unicast, and nobody would be told. That request still gets 507. Its ranges are served |

A response that missed on a full disk stays in memory, since each new try would first prove all that the disk has of its title.
Two caches that alternate in a store with room for one title now evict each other's titles. That costs unicast, and was not measured.

Unlike the changes to tokens and to paused downloads, this one adds more source than it deletes: 337 lines against 293.

## What a miss costs

A title of 42 MB came from one edge over a line of 200 Mbit/s with no added delay, in an optimized test build. The runs alternated, three of each.

| Request | Stored: time | Stored: unicast | Miss: time | Miss: unicast |
|---|---|---|---|---|
| Whole | 2.5 to 2.6 s | 2 MB | 1.8 to 2.0 s | 42 MB |
| 40 slices, one after another | 5.2 to 5.3 s | 7 MB | 2.5 to 2.6 s | 42 MB, and 40 handshakes |

The guess was that a miss would be slower. On this line it is quicker, since it never waits for channels, and the fleet pays. With a long round trip, each slice also pays for a handshake and a slow start, which was not measured.

## Tests that were replaced

| Old | New |
|---|---|
| The six unit tests of `slices.rs`, two of which were the known issues, and `a_title_is_not_evicted_between_two_of_its_slices` | `a_cache_gets_every_slice_of_a_title_that_has_lost_its_room_to_another`, in a full store and on a full disk |
| `a_cache_that_pauses_between_slices_keeps_its_title_in_a_full_store_and_on_a_full_disk`, `a_title_that_is_done_with_is_evicted_before_an_older_one_between_two_slices` | `no_title_is_refused_for_a_cache_that_may_come_back_and_neither_is_that_cache` |
| `the_store_keeps_to_its_size` expected 503 for a title with no room | It expects the bytes, and a store within its size |

The new tests fail against the program of 0.4.

## A request just after its edge has died

The check under faults found 3 to 5 of 400 requests answered with 503 when one edge of several was killed, in 0.4 too. Channels go on, so the download does not know that its edge is dead until it orders a block.
A request waited 4 s for channels before it ordered one. The console then gives a silent edge 4.5 s, since it may only be congested, and the move and the block take about 1.5 s on 8 Mbit/s. A request has 9 s.

| The wait for channels | Six runs of `a_long_range_is_served_though_its_downloads_edge_has_just_died` |
|---|---|
| 4 s | Five got 503 |
| 2.5 s, our first guess, which left out the move | All were served, the slowest in 8.6 s |
| 1.5 s, which is kept | All were served, the slowest in 7.8 s |

A shorter patience with the edge was not tried, because a congested edge's whole crowd would then move. The cost is that a response which channels would have begun between 1.5 and 4 s now takes its first blocks by unicast.
