# Getting an answer within 10 s on a very bad line

## The problem

The audit broke promise 3 in two mixes: `lossy` (a third of all packets lost, in bursts of 4, while an edge dies) and
`starved` (the same, then a backbone at 5% of its rate). With 40 or 80 consoles, a run broke about every other time, which
is too coarse to steer by. So `lossy` was scaled to 600 consoles, all of them lossy, and each step is judged by its tail.

## Steps

Consoles whose longest silence passed each mark. `starved` is four seeds of 80 consoles, cut off at 70 s.

| Step | `lossy`: consoles | over 8, 9, 10 s | worst | `starved`: over 8, 9, 10 s | worst |
|---|---|---|---|---|---|
| Before | 1,200 | 36, 17, 11 | 13.7 | 37, 15, 6 | 12.9 |
| 1. `Stalled` and `Busy` in QUIC datagrams | 1,800 | 40, 18, 7 | 14.3 | 24, 9, 4 | 10.9 |
| 2. Ask faster as time runs out; give up a silent edge after 0.7 s, not 2 | 3,600 | 9, 2, 1 | 12.1 | 3, 0, 0 | 8.8 |
| 3. Repeat the datagram that ends the handshake | 4,800 | 5, 0, 0 | 8.6 | not run | |

All three are in 6e34947. Step 3 rests on the logs and a test that fails without it: one break in 3,600 against none in 4,800
proves little by itself.

## What the logs showed

- **The wrong guess was that datagrams would do.** The first logs had shown a dozen `Busy` refusals arriving in one instant,
  so they had waited behind a lost packet. That was real, but most silences had another cause: the edge never heard the
  question. A burst is a run of packets, and an idle uplink sent three a second, so a burst of 15 lasted five seconds. Now a
  console fits about 50 small packets between 5.5 and 10 s. It slows again after that, since haste can then only add load.
- **A finished handshake is not a connection.** The console's last handshake packet was lost, and quinn's timer had backed
  off to seconds, on a round trip that the earlier losses had inflated. The edge can read nothing until that packet comes,
  so complaints were wasted. quinn has no call to send it again, so the link keeps the datagram's bytes.
- **Leaving an edge whose offer is 3 s late** threw away connections that were about to answer. That rule is gone. An edge now
  answers a complaint even before it has the hello, and a console complains even before its first offer.

## Set aside

| Option | Why not |
|---|---|
| Count the answer to a knock as a refusal | It would end every such silence, but the edge has refused nothing and does not know the console. |
| Let `Busy` ignore the congestion window | quinn fills the same packet with 1,400 bytes of data, 20 times a second, on a link that is already swamped. A shut window already opens by a packet every 0.4 s. |
| More handshakes at once | Each is 1,200 bytes on an uplink of 150 kbit/s, and [a crowd of them keeps a fleet down](dialing.md). |

Random loss gives no certainty: a run of some 60 lost packets would still break the promise.
