# What the simulation found

The console's and the edge's state machines had passed a few lab scenarios and had almost no tests of their own. The
simulation (b162cd9) drives them with everything else modelled. It reuses the fabric's line and gateway, so the lab and
the simulation can't disagree about a line. It steps a fixed 5 ms rather than jumping between events, since a station
reviews its duties every 10 ms anyway. Lines are slow so that a download spans several key epochs in few packets.

No seed has broken promise 1, 2, 4 or 5, or leaked a count. We expected overflows on hostile numbers and found none.
Everything below is about progress. Seed numbers mean nothing at other commits, so each fix has a test of its own
(`tidecast-sim/tests/hard_lines.rs`, `tidecast-proto/tests/{download.rs,edge/}`, or beside the code).

| Bug | Evidence | Fix |
|---|---|---|
| A console panicked if a refusal came in the same batch as its first offer | 1 seed in 6,000 | The console has the channels' status from the start |
| The desk that woke first took an edge's whole unicast budget | One endless fetcher; the other desk got 0 of 234 turns | Each desk waits out its own debt |
| A console stayed on channels flooded with forgeries, which also crowded its edge's answers off the line | 10 s of silence in 2 of the first 240 seeds; stretch 2.99 with 20% forged | `console/trust.rs`; stretch 1.48 |
| One liar set the parity of a crowd of under 16 | Two liars slowed four consoles by 25% | Fewer than three members add at most 1 symbol in 32; 8% with 13-symbol blocks |
| A join slower than 700 ms was always abandoned | Stretch 4.46 on a 1.4 s gateway | Wait twice as long as the last join took |
| With multicast capped, unicast stopped filling the line once the ceiling had crept past half | Stretch 2.33 | Fall back until channels have really carried half; 1.19 |
| A console stayed with an edge that acknowledged packets and answered nothing | 10 s of silence under 20% loss | Complain every 1.1 s, expect `Busy` from 5.5 s, leave 1.5 s later |
| The search for a first edge did not count toward a stall | 10 s of silence after an outage | Count from the last refusal's retry time |
| One knock a round could not outlast a burst of loss on the way to a small fleet | 10 s of silence in 2 of 8,000 seeds | Six knocks a round, however few the edges |
| A console whose channel kept missing its last blocks got one block a stall | Not done after 98 s, for 11 s of bytes | Each stall orders twice as many, up to 32 |

## Forgery took three tries

1. Leave channels that flow for 5.5 s with no block, and fetch a block that channels have failed twice. That left 4 of
   600 seeds incomplete: a trickle of repaired blocks kept resetting the clock.
2. After any sign of forgery, judge channels for 8 s by the share of their packets that went into blocks. With a bar of
   one in three, 20% forgery still gave stretch 2.81. With one in two it gave 1.74, and 50% gave 2.07.
3. Rest 16 s after a failed trial, not 5 s: 1.48 and 1.83.

We did not apply that bar without a sign of forgery. A lossy line's first blocks wait two reports for repair, so a whole
crowd could fail it at once and turn to unicast.

## The model was wrong twice

Its first QUIC acknowledged packets one by one, resent data ahead of control, and cut its window at every loss. quinn and
the edge's congestion control do none of these, and some silences and crawls were the model's. It was corrected alongside
the fixes above, so we don't know how many of those seeds either change alone would have mended.

## Later

[What one member can cost the others](hostile-members.md) has the hostile trial's failures, and the next step on forgery.
The planner may still learn a slow gateway's join delay too slowly, so that a just-in-time join misses its block.
