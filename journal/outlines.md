# An outline in place of the hash list

## The problem

Five million consoles would have put an estimated 19 TB of unicast on the backbone, of which 7.6 were hash lists. The aim is 0.4 MB a console.
That estimate was for a single file. A folder is worse: its manifest and table are fetched by a download of their own, and every download asked for the whole list at once, even one that would never decode.
So a console of 48 GB took the list of 1.46 MB twice, and from its edge even in a home on a relay.

## Options

| Option | Bytes for 48 GB | Why, or why not |
|---|---|---|
| A small channel for the list | None, but for a fallback | Not built. It needs a descriptor, keys, tags, an election, a ninth group and a rationed fallback. Homes without multicast would need a second way |
| The list from the relay | None, with a relay | Not built. Relays and caches of 0.6 have no lists, and a home on a relay needs none |
| A node for each 8 spans | 183 kB | Not built. A generation of 47 spans shares such nodes with its neighbours |
| One digest for each generation | 31 kB | It is no node of the object's tree, so the title's hash can't prove it |
| **The fewest subtrees that cover each generation** | **63 kB** | Chosen. It has 1,961 nodes for 954 generations, and no key, nonce or stored format changes |

## The design

- A solved generation is hashed whole, which gives every node below the outline. Each span's path is then checked to the title's hash as before, so blocks keep their whole proofs.
- The leaves of that pass are kept. A span is copied out of the decoder twice, and hashed once.
- The outline belongs to the object, since it follows the generations of [long runs](long-runs.md). An edge works it out with the list, and sends it by the same code, on a connection or by pass.
- Nothing is negotiated. Only a title in long runs uses it, and a fleet has those only once every edge is past 0.6.
- **A console with no rows asks for nothing,** since blocks bring their proofs. That covers homes on relays, manifests, indexes and the gateway's ranges.
- The application says what the list is for (`HashUse`). A search of old versions takes all of it at once. A single file takes all of it with its first row, as [rows survive a hotfix](hotfixes.md) only if at most four spans of their generation are known to have changed. A build's part has no later version.

## Measured

These are the bytes, with headers, that a real `get` of a folder of 640 MB took from its edge by unicast, counted by nftables. Its list has 78 kB. Each is one run, and two runs of the old program differed by under 400 bytes.

| Home | Before | After | What is left |
|---|---|---|---|
| On channels, with a relay | 173,758 | 19,266 | Handshakes, keys and the outline |
| On a relay | 174,418 | 17,272 | Handshakes and tickets |
| On channels, with no relay | 442,308 | 287,927 | Also the block that has the manifest |

The simulation gives the causes at full length, by `real_length relay+line=940 calm+line=940 --scale 1 --first-seed 7300 --seeds 3 --each`. It has no manifest.

| 48 GB at 940 Mbit/s | Large packets | Small packets |
|---|---|---|
| With a relay | 66,600 in each run, which is the outline | 17,592 to 18,117 |
| With none | **3.0 to 4.6 MB**, nearly all last blocks | 59,444 to 116,127 |

Last blocks and the manifest already went to a relay wherever the edge names one. I had expected to have to build that.

Small packets grow with time. At 150 Mbit/s and `--scale 40` they were 35 bytes a second on channels. On a relay they were 86, with one relay named, and I estimate 134 with four.
The morning's mean download lasts about 4,400 s. So I estimate 0.24 MB on channels, 0.39 to 0.60 on a relay, and **0.29 to 0.37 MB a console** with 35% on relays.
That needs a relay above every home, and no blind trials of unicast. With those, a home of 25 Mbit/s and no relay took 15 and 39 MB at that scale.

## What it costs

| | Whole list | Outline |
|---|---|---|
| Seconds a GB to decode a generation of 48 MiB on one busy core: best, median and worst of 31 alternate runs | 0.88, 1.18, 2.40 | 0.97, 1.31, 2.59 |
| Seconds for a new gateway's first range of a 600 MB file, which now takes no list | 0.077, 0.082, 0.088 | 0.090, 0.082, 0.101 |

The second copy costs about 0.1 s a GB. A wrong span also fails the others under its node, which are up to 32, but a forged symbol spoils nearly every span anyway.
I expected the first byte to come sooner, since an edge sends the list before any block. At this length no gain shows. For 48 GB the list took half a second of a line of 25 Mbit/s, by arithmetic.

An install that was stopped half way took 365 to 372 MB more, whether the old or the new program began or ended it.

## What went wrong

A download that held the title's last block seemed to have rows, since the zeros that fill its last row counted as received. So the manifest's download still took an outline, and the real runs above include that.
A test that expected no hashes without channels showed it. My first two guesses were that the test had miscounted the generations, and that the machine was too busy.

## What is left

- **A home with no relay misses the aim tenfold.** It takes about 1 MB of manifest and 3 to 4.6 of last blocks, even with no short decode. A block of 256 KiB stands in for a row or two, so coded rows by unicast would take up to 16 times less. A higher price than [16 to 1](last-blocks.md) where there is no relay would be simpler. I tried neither.
- **Tickets are now the largest cause.** They are asked for every 5 s and change every 10, and each answer repeats every relay's key and address.
- **A single file still takes its whole list** on channels.
