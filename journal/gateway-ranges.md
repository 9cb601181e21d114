# Ranges, pauses and limits at the gateway

## The problem

Any request started a download of the whole title. The last 10 MiB took 113 MB, and with the client frozen for 45 s the line carried
103 MB. Coded channels make that worse, since they prove nothing until they have brought everything.

## When to use channels

This is a choice between renting and buying. Unicast costs the bytes asked for, and channels cost all that the title lacks. The gateway
turns to channels once the open requests and the unicast so far add up to half of what is lacking, which bounds the waste either way.
A cache that reads a title in slices would pay a third of it in unicast by that rule, so a run of adjoining requests counts as
asking for all that follows. The rule is worked out afresh from the open responses: a flag for the whole title would make a small range wait
for a download that its client had just given up.

These ran on a title of 105 MB with `--max-rate 50Mbit`, once each, on a busy machine.

| Client | Multicast, MB | Unicast, MB |
|---|---|---|
| The last 30 MiB | 0 | 31.5 |
| Five scattered ranges of 1 MiB | 0 | 5.3 |
| One request for all | 104.4 | 2.2 |
| Eight ranges at once | 106.4 | 1.2 |
| A hundred slices in order | 96.6 | 10.5 |

Sixteen files of 2 MiB on a 50 Mbit/s line took 6.0 s in turn and 6.1 s eight at once, against 6.4 s by `get`. They had taken 39 s. No
change to the gateway did that: such a title now comes by unicast, so there is no leave to wait for.

## Seeing a pause

A waiting response drips 1,280 bytes a second, which takes 100 s to fill a socket's buffer, so no write blocks. The gateway asks the
kernel how much the client's own socket has unread. With aria2 stopped, the line was quiet after 4 s, and the copy was right after it went on.

## Seeing a limit

No limit is lower than the drip, so it can show only if the client is given real bytes. A long response therefore begins with about 2 MiB of
unicast, which counts towards its generations and so costs no time. A later test would be useless, since limiters let a client catch up after a wait.

What to do with a slow client was the harder choice. Channels capped at its rate would double its time, because it reads nothing until
they end, and the gateway could never see the limit lifted. The first design served it in order, which is what a CDN does and corrects itself. It costs unicast,
which the edge rations, and a client that the edge leaves waiting goes back to channels.

| Client, with a limit of 1 MB/s | The line, after the first 4 s |
|---|---|
| wget | 1.0 MB/s |
| curl | 1.2 MB/s, in bursts |
| aria2 on four connections, each judged by itself | 5 to 6 MB/s: one that seemed fast turned channels on for all |
| aria2, judged as one client by its address and `User-Agent` | 1.0 MB/s from 8 s on, after taking 33 MB |

A limit of 3 MB/s on that line of 6 was missed. A longer test would find it, at the price of more unicast for every download.

## Channels at the limit

Serving a slow client in order sends its whole title by unicast, and limits are common in launchers. So the other design was built: measure the rate for 4 s, and cap channels at it. These are single runs
of 126 MB on a line of 6.2 MB/s, with several at once on four cores.

| Client's limit | Design | The line, MB/s | Unicast | Time |
|---|---|---|---|---|
| None | Either | 6.1 | 1.8% | 25 to 26 s |
| wget, 2 MiB/s | In order (cb3f9c1) | 2.1 | 100% | 61 s |
| | Channels | 2.3 | 12% | 111 s |
| aria2, 2 MiB/s, four connections | Channels | 2.0 to 2.1 | 15 to 23% | 111 to 121 s |
| curl, 1 MiB/s | Channels | 1.1 | 7% | 121 s |
| wget or aria2, 4 MiB/s | Channels | 4.3 to 4.5 | 17 to 18% | 56 to 61 s |
| wget, 5 MiB/s, or curl, 3 MiB/s | The limit was missed | 6.1 | 1.8% | 50 s, 36 s |

It is a real trade. Generations are strided, so the client has nothing to read until channels end, and a strict limiter then takes as long again. Any mix is linear: a share f by unicast takes 2 - f times as long. Channels were
chosen because a limit asks for a quiet line and not for speed, and no fleet could send every such home its own copy. A home with a relay would be better served in order, but a download does not tell the gateway that it has one.

The unicast above is mostly the one measurement. In the model in `limit.rs`, over 20 minutes, it is under 5% with a limit and 0.1% without.

Three changes made the limit of 4 MiB/s show, each after a run that missed it:

| Change | Then |
|---|---|
| A trial's bytes are gathered, and sent at once | The client fell behind, but was cleared 1.5 s later |
| Twice the window while it is measured | No change alone |
| It must keep up for 4 s to be cleared | Measured. Unicast had needed those seconds to overtake it |

A limit that comes late can be seen only by spending unicast, so how soon is a price. A trial after each 2 GiB costs a thousandth, and takes 3 minutes to come at 100 Mbit/s. That is tested only in the model.

## Against `get` and the C library

These are single runs of `scripts/gateway-speed`, in seconds.

| Title and line | `get` | C example | Gateway and curl |
|---|---|---|---|
| 1 MiB, 50 Mbit/s | 0.2 | 0.2 | 0.2 |
| 8 MiB | 1.9 | 1.8 | 1.9 |
| 32 MiB | 6.4 | 6.4 | 6.9 |
| 128 MiB, 300 Mbit/s | 4.8 | | 4.9 |
| 1 GiB | 31.7 | 31.7 | 35.7, 35.6 |

In the last row the gateway's download ended at 32.0 s, and the rest was reading the title back for its client. A first `dd` of a cold file was as slow there, at 0.28 GB/s, and a second reached 2.5. The gateway then served the stored title at 2.25 GB/s.
