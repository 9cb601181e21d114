# Measuring a line with trains, and holding it by delay

## The problem

400fe04 read a line's rate from [pairs of packets](finding-the-line.md), and [judged loss](judging-loss.md) by a table of rules. A token bucket lets
a pair through at the wire's speed, and batching hides the gap altogether. On kernel multicast behind a 50 Mbit/s bucket it had a stretch of 1.2 to 1.8,
with half of the object by unicast. nginx had 1.07 there. Each rule had been added for one case, and nobody could say what state a console was in.

## Two candidates

Both watch the lateness of channel packets against their schedule, which is the time spent in queues.

- **A ramp on channels alone** (42d3057, taken out by 6482abd) starts at the slowest line on sale. It adds channels until a queue grows, and takes what was then
  delivered as the rate. It needs nothing from the edge.
- **Trains** (first in 9db30e9) are short runs of unicast packets, each twice as long as the last until one outlasts the bucket. Channels then start at the right rate.

They were judged on 16 lines drawn at random, which neither was tuned on: 25 to 93 Mbit/s, with any bucket, queue and batching, and a fastest line on sale of 200 to 1,000.
Each download was 30 s of bare bytes, on kernel multicast. An entry is the range, over the lines, of the worse of two consoles.

| | Stretch, fast leave | Unicast | Stretch, 2 s leave | Unicast |
|---|---|---|---|---|
| 400fe04 | 1.24 to 2.0 | 2.5 to 59% | 1.28 to 3.33 | 8 to 83% |
| Ramp | 1.19 to 1.80 | 2.5 to 22% | 1.28 to 2.82 | 0.3 to 34% |
| Trains, first version | 1.10 to 1.31 | 0.1 to 19% | 1.18 to 1.27 | 0.1 to 1.5% |
| Trains, with the corrections below; three runs | 1.09 to 1.16 | 0.1 to 1.7% | 1.11 to 1.33, and once 1.63 | 0.1 to 1.8% |

The simulation agreed: on such lines its median was 1.523 for the ramp, with 11.9% by unicast, and 1.100 for trains.

The ramp loses for a reason that no tuning removes. It must overshoot to find the limit, an overshoot damages a block on every channel, and it lasts until a leave takes
effect. Each step also changes the set of channels in mid-lap. A train stops at once and damages nothing. The ramp survives as the `Increase` state, for a line that gets faster
and for an edge that has no room for a train.

Trains carry no data, though real blocks would not be wasted. Blocks go through QUIC's congestion control, whose pace would then be what is measured. The price is
about five buckets, which is 0.01 to 1% of a download.

## Wrong guesses

| Guess | What happened | What the model says now |
|---|---|---|
| A rough reading should be checked by an increase | Readings with 5% of error all led to an increase that failed, and the stretch was 1.47 | Only an error of over 10% is worth one |
| A line that delivers evenly and drops is a policer | Beside BBR, a full queue let one packet through in each 2 ms tick, which looks the same | The spacing of neighbours in the train tells them apart |
| What arrives under congestion is the cap on multicast | Unicast was counted too, so the cap read too high, and the console cut again and again: 2.40 | A cap is measured on channels alone: 1.22 |
| A queue is always someone else's doing | A later train left its own queue, and the console cut its rate for that: 1.129 on old gateways | The console's own unicast is taken off the queue: 1.113 |
| A growing delay is a queue | A sender that falls behind looks the same | One packet's round trip is asked for before any cut |
| A margin of 0.8% is needed | Half of it drains a queue too | 0.4%, which gains 0.005 |
| Measuring again costs little | With 5,000 consoles on one small link, trains took the room that repair needed | Later trains get 0.02% of the bytes received |

## Fewer packets for a better reading

On Wi-Fi-like lines the readings were 2.0% off at the root mean square, for 300 packets. The trains that refined a reading went at 1.4 times the line, so most
of each only emptied the bucket again. A reading that was too high then cost a cut, and the cut took its rate from the gradient of one sample. That sample
was the one that had crossed the threshold, so it overstated the excess: 1.7% where 0.5% was true.

These are 64 or 96 simulated Wi-Fi lines of 5 to 16 Mbit/s, which lose 2.5% in spells, with 192 MiB.

| Change | Stretch: median, p90 | Trains, % of the object |
|---|---|---|
| Before | 1.176, 1.208 | 0.21 |
| **A head empties the bucket; the cut uses the whole time that the queue stood; repair under 2% changes no channel** (c5b8653) | 1.166, 1.195 | 0.16 |
| The same, with trains until the error is half as much | 1.164, 1.191 | 0.25 |
| Blocks of 256 KiB, to halve the one parity symbol in each | 1.176, 1.207 | 0.23 |

The readings are now 1.1% off. Our first head was as long as the bucket was deep. A bucket of 100 ms regains only a round trip's worth between two trains, so that head
overflowed the queue, and one line in 200 read 27% too high. The head is now what the bucket can have regained.

## A line that slows and recovers

A line of 8 to 16 Mbit/s fell to half for 25 s. The best possible stretch is about 1.37, and the median was 1.69. The console climbed back by increases, each of which
changed its channels, and each failure damaged a block on every channel. With trains to find the room first (82005d7), the median is 1.52.
The same change corrected the model: a queue that gains `g` seconds in a second is served at `1 - g` of the offer, and we had used `1 / (1 + g)`.

## What is still bad

real-morning.toml asks for a median of 1.11 with 0.2% by unicast. Headers and proofs take 0.063 and parity 0.009. Over two fifths of its homes take 2 s to leave, which adds
about 0.035 to downloads that short, and the median console is one of them. Trains are half of the unicast, as a bucket of 100 ms must be emptied once for the capacity
and once for the leave. Both costs are fixed for each download, so they vanish in 48 GB. Single consoles on clean lines have also reached 1.5 and 1.9, for a reason that was not traced. The median would need headers about 9 bytes shorter, which was not built.

A line with neither a bucket nor a queue drops part of every burst in which a sender's packets leave. Its stretch was 2.1 to 2.3.
