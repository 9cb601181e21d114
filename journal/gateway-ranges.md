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
they end, and the gateway could never see the limit lifted. Serving it in order is what a CDN does, and corrects itself. It costs unicast,
which the edge rations, and a client that the edge leaves waiting goes back to channels.

| Client, with a limit of 1 MB/s | The line, after the first 4 s |
|---|---|
| wget | 1.0 MB/s |
| curl | 1.2 MB/s, in bursts |
| aria2 on four connections, each judged by itself | 5 to 6 MB/s: one that seemed fast turned channels on for all |
| aria2, judged as one client by its address and `User-Agent` | 1.0 MB/s from 8 s on, after taking 33 MB |

A limit of 3 MB/s on that line of 6 was missed. A longer test would find it, at the price of more unicast for every download.
