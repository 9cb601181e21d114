# What an arrival costs an edge

## The target

An edge must admit 104,000 consoles in 15 s on six cores, which is its share of a lost site. `edge_load members 104000` brought them at once, on a machine of 32 cores with nothing else on it.

| Three runs each, alternately | b9b47a34 | 7d2cbfcb, which [admits by spare time](spare-time.md) |
|---|---|---|
| Until 99% had keys | 13.3, 12.5, 13.6 s | 12.6, 13.4, 12.7 s |
| An arrival | 523, 462, 525 µs | 448, 575, 509 µs |

So the target holds, and held already. On calm cores the new rule gains nothing.

## The roofline

This is a profile of two shards of a development build, in the first 8 s of 34,666 arrivals. The times are its shares of 500 µs. The floors are estimates for the same machine.

| Work | Share | Time | Floor | Why |
|---|---|---|---|---|
| The token's signature | 11% | 55 µs | 55 | Assembly already |
| X25519, twice | 10% | 49 | 49 | The same |
| The edge's signature | 3% | 17 | 17 | The same |
| The kernel | 14% | 68 | 30 | About 12 datagrams, where 5 would do |
| quinn | 13% | 66 | 10 | Over a third of it reads padding, a byte at a time |
| Sessions and the rest of our own | 11% | 55 | 10 | No function has over 0.5% |
| The key schedule | 8% | 40 | 10 | Each expansion sets up HMAC anew, and the first keys are derived twice |
| The allocator and copies | 12% | 60 | 10 | A connection's 21 kB are first touched |
| rustls and AES | 8% | 40 | 10 | |
| Links, and all else | 10% | 50 | 10 | |
| **All** | | **500** | **about 210** | |

Six cores need 8.7 s for 104,000 at 500 µs, and would need 3.6 s at the floor. The other 4 s of the 13 are the channels' threads, those who are members already, and rests of consoles that were turned away.

## Why the gap stands

None of these was built. Each gain is read from the profile.

| Change | At most | Why not |
|---|---|---|
| Cut padding off as a packet is opened | 5% | Zeros at the end may be a frame's own, so it takes a second parser of QUIC's frames |
| Our own HKDF for rustls | 5% | Cryptography of our own, for little |
| Another allocator | 4% | It would be every console's too, and the limits on memory are measured with glibc's |
| A pass in place of the token, in the hello | 11% | Only for consoles that had an edge, and those no longer need a place soon |
| Resuming TLS | 3% | It saves the edge's signature, and keeps X25519 unless secrecy is given up |

Together they make under a third. In a large map, [directions](directions.md) save more than that, since each console used to arrive 1.83 times.
