# Addresses as a feed

**The problem.** A home's link was known only by a prefix in the map. But a provider's routers give out addresses from pools, so naming each home's access link takes an entry for each home, and those change all day.
Behind a full uplink that the map did not name, ten homes had stretches of 1.9 to 2.3 while `status` showed full room.

## The table

| Option for 10 million prefixes | Verdict |
|---|---|
| A tree of prefixes, as the map had | An estimated 500 MB, and it must be built again at each start |
| A hash table for each length | Faster to search, but about twice the size, and it too must be built |
| **A sorted run of packed records for each length** | Chosen. It takes 7 bytes for an IPv4 address and 10 for a /56, and the file, the message and the table in use are the same bytes |

The map's own prefixes now use the same table. A record names its link by a number in the table's own list of names, so a new map moves no record, and a link that leaves the map and returns has its homes again.

Changes go in a second, small table, which is folded into the first at 65,536. After a change, a running console's address is searched for only in the small one. The first version searched the whole feed for every console after every update, which would have cost an edge of 300,000 consoles most of a core.

## Passing it on

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who orders updates | The leader, once it has the latest feed of most voters | With any edge taking them, two streams of changes would overwrite each other |
| How edges get them | They ask each other, and fetch from any that is ahead | If the command sent to each edge, one that was down would stay behind until the next |
| What a late edge gets | The last 256 updates, or else both tables | Hashes of ranges would find differences, but a minute's changes touch every range |
| A bad line in a whole feed | Nothing changes | Skipping it would drop the prefix that it meant to keep |
| A bad line in a stream | It is named and skipped | One bad record would stop the stream for every home |
| A feed with no lines | Refused without `--clear` | A failed export would wipe the feed |

The feed decides only which links a console is counted on, and so which of the map's relays and repeaters are near it. Which titles those may hold, and who is admitted, stay in the history.
An update that a leader had not yet spread when it died can be lost, and its command then sends it again. Edges that are all restored from a backup have that backup's feed until the next.

## Measurements

These are from the dev profile on a busy machine, for 5 million IPv4 addresses and 5 million /56 prefixes in no order. The first table is from `map_speed`, an example of `tidecast-trust`.

| Work | Time |
|---|---|
| Parse and sort 299 MB of lines into a table of 87 MB | 6.7 to 8.0 s |
| Read and check that table | 0.1 s |
| Take 1,000 changes | 10 ms |
| Fold in 100,000 | 1.2 to 1.9 s |
| Search for an address | 2.7 to 5.1 µs |
| Search only 60,000 changes | 0.13 to 0.17 µs |

Three real edges with 100,000 links shared three cores with the command:

| Step | Time | Memory |
|---|---|---|
| The whole feed, until every edge has synced it | 10.4 to 11.5 s, of which 8.2 are the command's CPU | 608 MB for the command, and 100 MB more on each edge |
| 1,000 changes | 0.5 s | |
| 200,000 changes | 3.2 s | |
| A start after every edge was killed | 4.1 s, of which the fleet always waits 2.5 | 230 MB in all |

A search costs little beside the 400 µs of the handshake that needs it. An index of every 64th key was meant to spare it most misses of the cache, and that was a wrong guess.
In three alternate runs, a search of the whole feed took 3.9 to 5.3 µs without the index and 4.8 to 5.1 with it. It stays because it halved the search of the changes, from 0.30 to 0.36 µs, and every console gets that after every update.
Neither that search nor the parser, which is on one core, has been profiled. The fuzzer tried 320,000 inputs on the parser and the table's reader, and found nothing.

A sample feed was saved again in 45 ways that people and spreadsheets use. None was misread: 22 gave the same feed, and the others were refused. Those include swapped and extra columns, which could be part of a link's name.
