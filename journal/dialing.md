# Knock on edges, and shake hands with one

The dialer has since been [replaced](retry-budget.md), and a knock is now called a probe.

## The problem

Promise 3 gives a console 10 s to find a live edge, and there may be one in 24. The first dialer raced handshakes: 1, 1, 2,
4, 8 and then 8 a second until one finished.

That made overload permanent. `implosion.toml` on an 8-core machine, too small for it, never recovered: no console of 5,000
completed, and they burnt 1,600 CPU seconds. One run of 8,000 consoles on five machines was still shaking hands 90 s after
its arrivals had ended, and was stopped. Once answers are 2 s late, every console gives up its edge and starts handshakes
that cost more than its download did. On a 600 kbit/s line, 8 Initial packets a second also exceed the uplink.

The audit then broke promise 3 from the other side: with 11 of 12 edges down, consoles were silent for up to 15.3 s.

## Options

| Option | Handshakes a minute while nothing answers | Time to try 24 edges |
|---|---|---|
| One handshake at a time | 60 | 24 s |
| Racing handshakes (until 5486cca) | about 450 | 6 s |
| One handshake, then 18-byte knocks, six every 0.6 s | 1 | 2.4 s |

The first row is arithmetic. The last is pinned by the dialer's tests, as is the slow case: when knocks are answered but
handshakes don't finish, there are about 25 a minute. An edge answers a knock with no state, and with no more bytes than it got.

As the network may be what is slow, a console keeps its old connection while it knocks: see [crowded links](congested-links.md).
