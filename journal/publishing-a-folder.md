# Publishing a folder

## The problem

A hotfix of 233 bytes took as long to publish as a first build, or longer. It downloaded the whole of the last build, and then uploaded the whole of the new one.

The game is `debian` from `scripts/games`: 2.1 GB in 28,000 files, whose full title has 1.74 GB. The publisher and one edge shared three cores. These are single runs of a release build, before any change.

| Step | A first build | The next version | What it waits for |
|---|---|---|---|
| Hash the folder, and search it for keys | 7.5 s | 9.1 s | CPU. Inflating PNG and ZIP files was a fifth of a first build's |
| Compress, move the frames up, and hash the title | 7 s | 6.8 s | CPU, and then one thread |
| Download and install the last build | | 50 s | The map's fastest line, 500 Mbit/s, and the disk |
| Hash that, index both builds, and make two patches | | 20 s | CPU |
| Upload and precode | 5.5 s | 13 s | CPU, on a loopback |
| In all | 21 s | 100 s | |

## The limit

A first build took 39.5 CPU seconds in the publisher and 8 in the edge, which is 16 s on three cores. Zstandard and inflating are half of the publisher's, and neither can go. A lower level would cost every player bytes to save one studio seconds. A hotfix has the same limit, since a title's hash needs all its compressed bytes, and they are made sooner than they are downloaded.

A studio's line matters more than either. At 100 Mbit/s the two transfers of 1.8 GB took nearly five minutes, and only the change needs to move.

## Earlier builds

| Option | Verdict |
|---|---|
| Keep the last build on the publisher's disk | Dropped. A CI machine starts empty, and `--from FOLDER` does this already. |
| Read from the edge over the admin connection, which no line's rate limits | Dropped. It still moves the whole game, and edges of 0.6 would need the old way too. |
| **Read in the new folder each piece that both builds have, and fetch only the frames with the others** | Chosen. Nothing is installed or hashed again, and the patches have the same bytes as before. |

A pack with an insertion shares no piece after it, so three bases could each cost a whole game. A base therefore comes from the patch back to it if there is one. The next base is fetched while the cores compress.

To index a build takes about 5 CPU seconds, in each direction. A small change is now first compared in place. If that gives 4 KiB or less, no search could save more, and none is made.

## The upload

| Option | Verdict |
|---|---|
| The edge says which blocks or hashes it has | Dropped. That is the question which [studios must not ask](keeping-studios-apart.md), and blocks don't survive a shift. |
| The edge applies the patch, and compresses the result | Dropped. Edges would need the encoder and its CPU. |
| A full title that refers to an earlier one | Dropped. A withdrawal would break later builds, and a channel would no longer carry the whole game. |
| **The upload names extents of one of the publisher's own titles, and the edge copies those** | Chosen. Each block is still proven, so a wrong extent stores nothing. After three tries in vain, all is sent. |

That needs equal frames. The old encoder filled each to 3 MiB, so one more small file could move all later cuts. The new one cuts after the piece with the lowest hash, among those that give 2 to 3 MiB. I first allowed 4 MiB, to keep the average. Two tests of repairs then fetched more than they should, so the most stayed where it was. A build under 32 MiB keeps filled frames.

The new encoder also leaves room for its table, padded with a frame that Zstandard skips. The old one wrote the whole title twice. `Release::again` tries both, and `no_encoder_has_changed` pins each to a hash, of which the first came from the program of 0.6.

## The result

These are single runs of development builds, on three cores of a machine whose load was over 70. So the bytes are firm, and the times are only a sign. The loopback's bytes include both transfers, and the local fabric's hop.

| | Before | After |
|---|---|---|
| A first build | 40 s, 1,811 MB | 32 s, 1,811 MB |
| Its hotfix | 107 s, 5,545 MB | 30 s, 14 MB |
| The full title | 1,795.0 MB | 1,795.8 MB |

The changes were not timed one by one. Besides those above, the search for keys now inflates with `zlib-rs`, and a title is hashed on all cores. An earlier run on a busier machine took 48 s for a first build and 97 s for the real update, which shows no gain for that: half of its pieces have moved, and its two patches are most of the rest.

## What is left

- Pieces are cut by offset. So after an insertion in a pack, the rest of that pack is downloaded and uploaded again. Preloads are always uploaded whole.
- Each of the last three builds gets its own patch. A hotfix just after a large update makes that update's patch again, which took about 18 s here.
- The edge precodes only once it has the whole title, and other edges fill from it in full.
- The search for keys reads unchanged files again. To skip them would trust an earlier publish, which may have had a weaker search or other token keys.
