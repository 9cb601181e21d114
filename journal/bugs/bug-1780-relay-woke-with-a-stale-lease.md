# Bug 1780: a relay that woke with a stale lease called itself open

**How we knew.** `homes_are_back_at_a_relay_within_3_s_of_its_return` had passed on every run, and then failed once in CI. A freeze of 20 s cost 23.6 s. The simulation should not be able to do that, so there were two faults.

**The simulation did not replay.** A console took the spread of its rests from a byte of its ticket. That depends on the relay's key, which the simulation draws from the system. The spread now comes from the console's seed. The test of replays had no relay that failed, and now one has.

**Homes came back late.** With the seed in hand, about one in five of 64 seeds cost over 3 s more than the freeze. A relay that wakes has no key for new tickets until its edge answers a report, which took 1.1 s. It answered probes as open meanwhile. A home then dialled, was not accepted within 0.7 s, and had used up its one early return.

| Change | Seconds beyond the freeze, worst home of 64 seeds |
|---|---|
| None | 4.3 |
| A relay is open only while its lease covers a new ticket | 4.3 |
| And only the last answer to a probe counts | 1.4 |

We expected the first change to be enough. But a relay answers each waiting probe as of the time that it came, and the early ones came while the lease was good.

A relay that is dead for 6 s cost 3.0 s more on one of those seeds, and at most 2.5 s on the others. That was not traced.
