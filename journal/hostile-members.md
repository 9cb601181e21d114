# What one member can cost the others

## The problem

The simulation's hostile trial failed 15 of its first 1,000 seeds (4ff8c66). We had put most of that down to luck. It was
not: with the two runs swapped, only 2 seeds failed. Reading the traces gave these causes.

| Cause | Evidence | Fix |
|---|---|---|
| A member held the channels of a whole backbone, and the unicast budget is what channels leave | Consoles without multicast took up to 2.8 times as long | `edge/hoarding.rs` (8fe14ed) |
| Each new connection could vote that the link was crowded | Two members that kept reconnecting had every channel shed | A connection votes once it is 1.5 s old (8fe14ed) |
| Four honest consoles with trouble of their own did the same | A whole crowd slowed, with no hostile member | Under eight votes need a second poll (64afc86) |
| Random loss in bursts passed for congestion, and the console then idled a lap | 33 s against 64 s | 16d3b74, 301813b |
| On a 2 Mbit/s line, an overflow showed 1.3 to 1.5 s after a slow leave, too late to be blamed on it | 8 s against 20 s | Allow 1.7 s (64afc86) |
| One endless fetcher made unicast look full, and a console on a one-channel title never heard a second board | 13 s against 65 s | Room is judged by each taker's turn (7e9ff28) |
| An endless fetcher kept a full share for two copies of the object | The mean console took 25% longer | A quarter rate after 1.1 copies (b0dbead) |

## Hoarding

An edge can't see which groups a member has joined, so counting only those that it says it has joined would stop only a
hoarder that owns up. A hard cap on the rate held would have to be about twice the fastest line, for a console that switches
all its channels at once, and that is most of a thin backbone. So the limit is on rate over time. At 1.25 lines it caught an
honest console behind a gateway with 0.5 s joins. At 1.5 lines, honest consoles reached it twice in 800 runs, half of
them with faults, which is why the first bar lasts only 2 s.

A member that stays under the limit, or reconnects to clear its record, still costs what a line or two of channels cost.

## One identity

Refusing a ninth connection would lock a console out for 12 s behind its own dead ones, so the oldest goes. Its place passes to
the newcomer under one lock, and its own thread notices before it next hears it, or within 0.5 s. Sharing counts between
edges would put something for each member in the heartbeats, so one token has eight connections and one say at every edge.

## The check was partly wrong

After the first fixes 7 of 3,000 seeds failed. So did 5 of 3,000 with no hostile member at all, when one run's consoles
arrived 5 ms later. A console on a capped line or behind a slow gateway has two or three quite different ways to finish. The
trial now compares each console's median of three runs a side, under the same bounds (7defc5e). The [audit](audit.md) found that
less strict, so every hostile run must also keep to the bounds against the slowest honest one.

| Seeds failed | One run a side | Median of three | Honest against honest, one run |
|---|---|---|---|
| 4ff8c66, of 1,000 | 15 | 14 | 1 |
| b0dbead, of 2,000 | 1 | 0 | 3 |

Seeds 1,000 to 1,999 were read while fixing, too, so neither half is a clean sample.

## Forgery

We expected the cost of heavy forgery to be blocks that can't be proven without a hash for each packet. Up to a share of
about 0.2 it was mostly the line. A console fills its line, so forgeries pushed true packets out, and only a forgery whose
true packet is lost spoils a block. The console now measures the share of packets that fit nowhere or contest a symbol, and
takes that much less (5b2f918). With it, a failed proof is first blamed on parity, and blocks awaiting repair count in the
channels' favour.

`extra/sustained-forging.toml` with its `share` changed, one run each, as 8fe14ed / b0dbead. Other changes lie between the two.

| Share | Victims' median stretch | Their p99 | Their unicast | Bystanders' median |
|---|---|---|---|---|
| 0.01 | 1.11 / 1.11 | 1.14 / 1.16 | 0.07 / 0.07% | 1.11 / 1.11 |
| 0.1 | 1.52 / 1.29 | 1.89 / 1.41 | 4.6 / 0.95% | 1.17 / 1.11 |
| 0.5 | 2.85 / 1.93 | 3.80 / 2.26 | 54 / 25% | 1.25 / 1.12 |
| 1.0 | 3.99 / 3.50 | 5.34 / 4.73 | 76 / 67% | 1.22 / 1.17 |

An earlier run of each build, on a machine that was out of CPU, was worse throughout: bystanders took 1.4 to 1.8, and at 0.5
or 1.0 a few victims did not finish in time.

The simulation's forger varies its timing and numbers, and costs more. On lines of 13 to 25 Mbit/s, a share of 0.1 went from
stretch 1.34 and 73% unicast to 1.49 and 14%, and 0.2 from 1.60 and 86% to 1.80 and 73%. Six consoles there have all the unicast
that they want, so staying on channels costs them time. A crowd has not.

| Also considered | Result |
|---|---|
| `MC_INTEGRITY` on the channel | Not built. Hashes need a signature that members can't make, so a new packet format and work for every console. Forgeries would still take their part of the line: stretch 1.67 at 0.5 and 2.2 at 1.0, at best |
| Blaming parity even after the edge has sent symbols | Stretch 1.46 for 1.66 at 0.1, but a block could take three rounds of repair and not two |
| Putting up with poorer channels while unicast is slow | 2.72 to 2.56 at 1.0 with 150 simulated consoles, and next to nothing at lower shares. Dropped |
| Leaving channels once 24 more blocks were spoiled than proven | It had been there from the start. Turning it off changed no figure, so it went |
