# Bug 1156: the silences of a starved run of `choked-edges`

**Found by** earlier runs of the lab on too few cores. It is traced in part, and **not mended**.

**How it showed.** On two busy cores, where it needs about 16, 750 of the scenario's 3,000 consoles were silent for over 10 s, and one for 29 s.

**Cause.** Starvation alone does not do it. On the same cores and without the scenario's throttle, no promise broke in 170 s, and the longest silence was 8.1 s. That is one run of each.
The scenario drops most packets to the edges for 45 s, and counts on every console having its channel by then. A starved fleet still has a crowd in its queue, and such a console hears only answers to its own probes. Of the 750, 597 had had no block when the throttle began. The other 153 were not traced.

**Why no fix was built.** An edge can't answer a probe that it never gets, and keeps nothing about a console that queues, by design. Such a connection loses far more than a fifth of its packets, and the application is told that it waits.

The silence of 40 s among 250,000 consoles had no throttle, and can't be repeated on one machine. [Slow decodes](bug-1064-slow-decode-was-a-silence.md) may have been its cause.

**Since then.** Two causes of such queues are gone, and neither needed a throttle. An edge that merely stuttered [shut its door](../spare-time.md), so that much of a crowd queued at all: among 200,000, the longest silence fell from 9.3 to 9.9 s to under 3.7. And in the lab a swamped shard read several thousand datagrams in a turn but kept only 1,024 passes and 2,048 probes, so it dropped the rest with no answer. That was read from its counts, and its turns are now bounded by datagrams.
On cores that were really full we still saw silences of 10.6 to 66 s. The fabric was then 1.6 to 15 s behind, so those runs can't tell the edges from the lab.

**Test.** `consoles_that_queue_are_answered_while_the_edges_hear_only_a_part_of_them`, which is expected to fail. It passes without the throttle.
