# Telling an edge's packets from a member's

## The problem

Every member has the packet keys, so any member can seal a packet. On the carousel a forgery spoiled one block, which failed its proof and was fetched again.
With a code across packets, one forged symbol spoils a whole generation of up to 48 MiB, and nothing says which symbol it was. A forger who sent one packet in 40,000
could spoil most generations. The hash still keeps the application's bytes right, but the download would fall to unicast.

## Options

Times are for one core of the development machine, which was heavily shared, so they are good only for comparison. A row is 13 packets, and a gigabit line carries 7,200 rows a second.

| Option | Bytes | A console's work | Why not |
|---|---|---|---|
| Nothing: decode, and blame the channel if the hash fails | 0 | 0 | See above. |
| A hash for each packet, by unicast (`MC_INTEGRITY`) | 2.4% | 1.5 µs a packet | That share of every download would go by unicast, where the whole budget is 0.1%. |
| Ed25519 for each packet | 4.8% | 36 µs a packet, or 3.4 cores at a gigabit | Too dear in both. |
| Ed25519 for each row | 0.4% | 36 µs a row and a hash of it; 13 µs at the edge, which has 23 µs for a row at 6 Gbit/s | A row with one packet lost can't be checked. At 1% loss that throws away 12% of rows, which undoes the gain of coding by packets. |
| TESLA (RFC 4082), as built | 0.35% | 0.56 µs a packet, where opening it takes 0.39 | A packet waits 150 to 200 ms for its key. |

Only TESLA was built. The others' times are of their primitives alone.

## Choices within TESLA

- **Intervals follow from packet numbers, not clocks.** A packet must be a pure function of its number, or two senders would reuse a nonce. It is the interval in which the packet is *due*.
  The first sketch had `i * 200 / N`, which for a layer of two packets an epoch puts a packet under a key that went public 2.5 s before.
- **The chain comes from the descriptor's hash, not from the epoch's secret.** A packet early in an epoch discloses a key of the epoch before. A restored fleet may draw another secret for
  that epoch, and the same packet key would then seal other bytes. The price was that a restored fleet used chains again that were already public, and sent the same rows again too.
  Sequence numbers now jump forward after any gap, which mends both.
- **One chain for all of a channel's layers**, since a slow layer ends a row, and so discloses a key, only every few seconds.
- **Keys of 8 bytes, and tags of 4.** A key need hold for only some 25 s after its anchor is out, and each step is salted so that work on one helps with no other. A guess at a tag takes a packet on the victim's line, and works about once in 50 million.
  The key rides in the last symbol of a row, so it costs 0.05%.
- **GMAC, not BLAKE3.** BLAKE3 took 1.5 µs for a symbol, as its wide code needs several KiB.

## The end of an epoch

The design first had an anchor of 8 bytes. But chains don't cross epochs, so an epoch's last key is disclosed only by rows that end in one 50 ms interval of the next. A 2 Mbit/s line ends a row every 70 ms, and a slower
one more rarely, so it would often lose each epoch's last packets for good. One endless chain would mend that, but has no last key to derive from. Instead the anchor also carries the last key of the epoch before, masked by a hash of its own epoch's first key.
Any key of the new epoch opens that, and nothing opens it sooner. It costs 8 bytes of unicast in each epoch.

## What the reference digest covers

Rows now come from precoded data and from equations that are drawn at random for each size of generation. So the digest covers a title's own equations and geometry, the rows of a small made-up object, and each layer's first and last packets.
That takes 1 ms for a tiny title and 20 ms for 48 GB. Checking every title at start would freeze an edge that has hundreds, and waiting for one check in each review would keep it unready for seconds.
So an edge checks one in each heartbeat, and any other as soon as it is wanted.

The digest speaks for a build, and not for the rows on its disk. Rows that an earlier code had precoded still passed their checks, so an edge could have sealed other bytes once their object was published again.
Each row's check is now keyed with a digest of the code too, so such rows count as rotten and are precoded again.
