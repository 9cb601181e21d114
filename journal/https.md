# HTTPS

## The problem

A home that blocks UDP could not download at all. Providers also own HTTP caches, and a relay should cost them no more CPU than nginx does.

## Reaching an edge

| Option | Verdict |
|---|---|
| QUIC in a tunnel over TLS | Built. The edge's socket gets a wrapper, and no session code changes, so the checks of a token can't differ. It encrypts twice, but only control goes this way where there are relays |
| Messages straight on TLS | Not built. Both ends' connection code would need a second form |
| A stateless HTTP API | Not built. Waiting for a release, renewal, refusals and the counts on links would all be written twice |

Three ways to choose between UDP and the tunnel failed on paper.

- Tunnels as more edges for the dialer: half its list would be dead, and a console could stay on TCP for good after an outage.
- Every datagram by both: where only the way down is blocked, the UDP copy arrives first, and binds the handshake to an address that hears nothing.
- Changing over after a silence: an outage looks the same, and a fleet whose firewall admits no TCP would lose those consoles.

So datagrams go by UDP until a tunnel has been accepted, and the handshake then starts again. The tests block UDP both ways, each way alone, above 40 bytes, and in the middle of a download.
The C library's portable calls at first had no tunnel, since their caller owns the sockets. See [the C library](c-library.md#tcp-for-a-receiver).

## What a cache keeps

One URL for the whole object, with nginx's `slice`, is usual. But nginx checks access once for each request, so a console with a ticket for one more second could ask for 48 GB. One URL for each
block makes too many requests and files. So a URL is 1 MiB, with ranges inside it. nginx's `secure_link` would need a lasting secret and the time of day at every cache, so it asks the relay instead, once for each ticket.
`limit_rate` does not slow an answer of that size, so a cache leaves the rate to the console.

The console pipelines its requests and parses answers with `httparse`. hyper's client does not pipeline, and would bring tokio into the C library.

## HTTPS or QUIC from a relay

The plan was to keep QUIC for every home that can use it. The measurements ended that. These are Gbit/s a core by `scripts/relay-speed`, three runs each, in turn, on a virtual machine with an AMD EPYC.

| Clients | nginx 1.22 | Relay, HTTPS | Relay, QUIC |
|---|---|---|---|
| 32 of 1 Gbit/s, 2 GiB in memory | 8.5, 9.3, 6.9 | 14.6, 16.5, 12.6 | 6.6, 5.1, 4.8 |
| 80 of 25 Mbit/s, in memory | 7.6, 7.9, 7.9 | 6.2, 7.2, 7.8 | 3.2, 2.9, 3.3 |
| 32 of 1 Gbit/s, 2 GiB with 256 MiB of memory | 8.4, 8.0, 7.9 | 6.3, 5.9, 6.7 | 3.7, 4.3, 4.0 |
| 32 of 100 Mbit/s, the same | 5.3, 4.8, 5.1 | 3.8, 3.7, 3.8 | |
| 32 of 1 Gbit/s, 3 GiB with 1 GiB of memory | 5.7, 6.3, 7.4 | 6.8, 5.6, 6.4 | |

QUIC's profile is flat: about a quarter in quinn, a seventh in copies and the allocator, and over a quarter in the kernel. Nothing there would double it. Part of the lead over nginx is the cipher's,
as its OpenSSL 3.0 took 30% of the core and has no code for this processor's wide AES instructions. This kernel has no TLS of its own.

Four later pairs of the second row, on a busier machine, gave the relay 9.5, 4.7, 6.8 and 5.5, and nginx 6.5, 7.7, 7.6 and 7.0. The relay's profile was 55% kernel, 9% cipher and 5% checksums, with nothing else over 3%.

**A wrong result.** The first runs gave QUIC 19 Gbit/s a core, and 35 on slow lines. They counted bytes on the wire, and the consoles that the relay could not keep up with had gone to the edge, on other cores.
The script now subtracts the edge's bytes.

The cost is in stretch. One console took a title of 30 s from a relay through Linux's token bucket, twice each. The round trip and the queue are 20 ms unless the row says otherwise. Packets are lost before the bucket.

| Line | QUIC | TCP with BBR | TCP with Cubic |
|---|---|---|---|
| 25 Mbit/s | 1.063, 1.064 | 1.077, 1.078 | 1.058, 1.058 |
| 0.5% loss | 1.071, 1.072 | 1.078, 1.071 | 3.00, 2.73 |
| 0.5% loss at 100 Mbit/s | 1.081, 1.084 | 1.076, 1.082 | Over 3.3 |
| 5% loss | 1.060, 1.062 | 1.080, 1.083 | It left for the edge |
| 80 ms round trip, 250 ms queue | 1.095, 1.094 | 1.112, 1.110 | 1.091, 1.089 |
| 15 Mbit/s, 0.5% loss, 300 kbit/s of multicast | 1.233, 1.245 | 1.240, 1.239 | 1.97, 1.82 |
| 25 Mbit/s, 0.5% loss, no UDP | | 1.199, 1.192 | |

With BBR, HTTPS costs up to 2% in stretch for under half the CPU, so it goes first. A relay that can't have BBR says so, and its consoles use QUIC.

## A title larger than memory

With 8 MiB of memory for each client, the relay read twice as much from disk as it sent. The disk's read-ahead was 8 MiB too, so pages were evicted before they were used. nginx did not suffer, probably because it served a few clients at a time:
a sample of its connections had one that had sent nothing for 4 s, and one still unanswered after 12. Held to 100 Mbit/s each, its clients were all served, and it read 2.7 to 3.2 times what it sent. It still took a quarter less CPU, which was not traced.
Two other designs were built, and measured on a busier machine.

| Design | Relay | nginx beside it | Read over sent |
|---|---|---|---|
| The kernel's read-ahead | 4.5, 5.1, 6.9 | 4.3, 6.4, 5.8 | 1.5 |
| No read-ahead, and one read for each block | 2.0, 3.7 | 4.2 | 1.0 |
| No read-ahead, and a hint for the next 2 MiB at each miss | 3.2, 4.5 | 6.4, 5.8 | 0.9 |

Both ended the waste and were slower, with more of the core in starting and finishing reads. Neither was kept. Direct reads would skip the page cache's work, but need a rule for what still enters it, and were not tried.
