# How much a channel may repair

## The problem

Repair on a channel slows its loop for every member. 400fe04 allowed it a third of the packets, so one lossy site slowed all the healthy ones.

## Three limits

Each was run on implosion.toml, where 5,000 consoles behind one link lose the same packets three times, the last in a cut of 500 ms. The first two rows are from one machine with 32 cores,
and the others from five with 8.

| Limit | p50 | p99 | Unicast | Refusals |
|---|---|---|---|---|
| A third of the packets (400fe04) | 1.115 | 1.20 | 0.13% | 0 |
| 2.5% over 4 s, and blocks that lack half are fetched (3478f2b) | 1.44 | 1.86 to 1.95 | 0.65% | About 2,300 |
| The same, and blocks that lack over a third wait for the next lap | 1.231 | 1.517 | 0.47% | 1,546 |
| 2.5% in the long run, saved up for an outage of 1 s | 1.101 | 1.178 | 0.24% | 0 |

The last row also has fewer trains. A limit of 2.5% over 4 s is 100 ms of packets, so the whole crowd asked for the other 400 ms by unicast, and filled its link. The mistake was to give a short outage that
everyone shares, which only the channel can mend cheaply, the same limit as a few members' lasting loss. A token bucket tells the two apart.

It went unnoticed for a while because the tests had a few hundred consoles, whose unicast fitted. Timing the released build against the new one, on the standard scenario at its full size, found it.
