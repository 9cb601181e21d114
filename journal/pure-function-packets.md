# A packet is a pure function of its descriptor, key and number

## The problem

Any of five edges may send a channel, and one takes over from another with no new key. AES-GCM is broken by two different
packets under one key and number. Edges crash, freeze and wake, get cut off, and come back with old disks, so none can know
which numbers another has used.

## Options

These were weighed on paper, since each of the first two fails a promise by construction.

| Option | Why not |
|---|---|
| Lease ranges of numbers to senders | Safe only while no disk or log goes back in time. |
| A new key for each new sender | Safe, but every failover waits until 200,000 members have the key. |
| Make reuse harmless: one number, one content | Chosen. It needs no lease, clock or sync. |

The cost is that everything which reaches a packet must be pinned down.

## What could still vary, and what stops it

| Source of a second content | Guard | Test in `tests/wire` |
|---|---|---|
| Another object, stripe, rate or layout under the same key | Every secret is derived from a hash of all of them. | `whatever_decides_a_packets_bytes_changes_every_key` |
| Bit rot on an edge's disk | `Sealer::seal` takes only a `ProvenBlock`. | `any_flipped_bit_fails` |
| Rot in bytes that the hash doesn't cover: the padding, and proof levels with no sibling | They must be zero for the block to be proven. | `every_byte_of_a_coded_block_is_checked` |
| The wrong block for a number | `seal` stops the program. | `a_number_seals_no_other_block` |
| Old bytes in a reused buffer | Every byte is written. | `a_lap_is_one_quic_stream_with_its_symbols` |
| Another processor | All parity kernels are tested against the field's definition. | in `erasure/kernel.rs` |
| Another build | The title holds a digest of reference packets, and a snapshot pins it. | `packet_bytes_are_as_recorded` |

The reference digest at first covered only packets sealed from made-up bytes. A build that put a proof's hashes in
another order would have matched it, and then sealed different bytes. It now covers a small object's proofs too.

A bit that flips in memory between proof and seal is not guarded against. Edges need ECC memory for that.

To check docs/internals/packets.md, a throwaway Python script built packets from its formulas, with its own tree, field and
framing. It reproduced all six packets of the snapshot.

## Rebuilding packet numbers

QUIC, and the draft, rebuild a four-byte number from the largest one opened so far. Every member can seal, so one forged
packet 2^31 ahead would leave a console unable to open true ones. We rebuild from the key's From Packet Number, which only
the edge can set, and `Opener::open` takes `&self`.

The plan was to keep each epoch under 2^31 numbers. That is not enough. A console holds the last, current and next keys, the
first and third share a key phase, and a failed open in place destroys the packet, so the choice must be right the first time. With
2^30 numbers an epoch, the newest key that starts within 2^31 before the packet is always the right one. The largest stripe
(2^20 blocks) needs 3 laps of 2^28, so it fits. A stripe of one symbol is the other extreme, and fits up to 4 Gbit/s.

## Forged symbols

A proof covers a block, so one forged symbol spoils up to 186 good ones. The first assembler treated two versions of a
symbol as a loss (`7f45111`). That is safe, but every forgery then costs a symbol of parity or unicast.

The second keeps both versions, and tries all the first ones and then all the second ones (`2c20d28`). A forger who answers
packets that it sees is always second, and one who predicts them tends to be first. Share of symbols fetched by unicast at
1% loss and 4% parity, from `examples/forgery_cost.rs`, as first assembler / second:

| Packets forged | After the true one | Before it | Either, at random |
|---|---|---|---|
| 1% | 0.86 / 0.67% | 0.74 / 0.56% | 1.04 / 0.95% |
| 5% | 4.4 / 2.1% | 5.2 / 2.5% | 4.4 / 3.9% |
| 20% | 26 / 11% | 25 / 10% | 26 / 26% |
| 100% | 99 / 39% | 99 / 40% | 99 / 99% |

The price is CPU under attack: that benchmark's worst case rose from 0.5 to 2.3 s a GB. Writing it also showed that the
first assembler would retry a failed proof for almost every packet after forged parity, so tries are now capped.

We expected the first two columns to fall near zero. What remains is blocks in which the true packet was lost and its
forgery arrived: with all forged, `1 - 0.99^47` is 38%. Nothing in such a block says which symbol is wrong. That, and the
forger who varies its timing, need per-packet hashes on the channel, for which 16 numbers of each slot are reserved.
