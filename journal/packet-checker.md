# The lab checks every channel packet, in every run

## The problem

`nonce_reuses` and `offset_conflicts` are worth having only if they are always on and cover the whole run: the reuse that
we fear comes from a sender that wakes 35 s late, or from an old disk. `full-size` sends up to 12 Gbit/s for 8 minutes,
about 500 million packets, on the machine that also runs everything else. With edges on several hosts, no process sees
every packet, and a host's record has to stay under 400 kB.

## Offsets

Every STREAM frame is compared with the published object. If all equal it, no two differ, so this takes no memory and no
exchange between hosts. It is stricter than the promise, since a wrong byte sent only once counts too.

## Nonces

| Option | Peak memory | One core | |
|---|---|---|---|
| A 32-bit digest for each secret and number | 2,610 MB | 16.6 Gbit/s | Grows by about 5 bytes a packet. |
| The same, with slots of 256 numbers that begin alike sharing a row | 600 MB | 16.9 Gbit/s | Chosen. |
| Forget keys after a few epochs | | | Not built: it is blind to the late sender. |
| Recompute what each packet should be | | | Not built: it would trust the numbering and the code that it is checking. |

Single runs of `check_speed 48 15` (the report crate's example): 514 million packets, 15 laps of 48 GB, on a busy 32-core
AMD EPYC. The first row is the second with sharing turned off, by always taking `new_row()` in `Ledger::add`. Both include
opening each packet and comparing its bytes. Memory still grows with the run, by under a byte a packet.

A slot that differs from its shared row gets its own copy, and only a number seen twice can be a reuse. So sharing rests
on no assumption about the carousel. A test sends other parity under a fresh number to hold it to that.

## Several hosts

Each record lists every run of slots sent, and has room for 16-bit digests of 60,000 packets. The merge compares those.
An overlap outside them can't be judged, so it voids the run.

At first each host guessed where to keep digests: nearest to its own starts and stops of sending, on the idea that hosts
overlap only at a handover. The first run with three hosts of edges (a 217 s variant of `rotation.toml`, 472,219 packets)
was void, with 3 slots that two hosts had sent in and one had not kept, though each record was full at about 100 kB. A
host that keeps sending while another briefly does too has no start or stop to go by.

Now the hosts of edges tell each other their runs of slots when the run ends, and keep digests only where they really
overlap. Only a split brain of over 60,000 packets is left to void a run: play that on one host.

## The byte compare

Seeded objects are wyrand in counter form, so a console checks any offset with no buffer. We expected a branch-free loop
to be fastest, and it was the slowest. The likely cause is that the compiler vectorises it, and SIMD has no 128-bit
multiply. Best of 200 passes over 256 KiB, on the same busy machine:

| Loop | GB/s |
|---|---|
| No branch (commit 81baa48) | 5.8 |
| A branch for each word | 11.4 |
| A branch for each four words (chosen) | 13.7 |

`check_speed` gave 11.8 GB/s for it, or 0.085 s a GB, which the lab counts in a console's CPU.
