# Bug 1035: the fleet's seeds still excused more than they had to

**Found by** reading the simulation against the manual, after [bug 783](bug-783-excuses-of-the-fleets-seeds.md).

**How it showed.** A breach of any of these kinds would have passed.

| Excuse | Now |
|---|---|
| No seed removed a token key or revoked a certificate | Operators do both, and add the keys again. They are checked as every other ban is. |
| Harm to any disk excused every ban that was not confirmed | Only if it leaves a quorum of voters whose disks all lack that ban. The manual's limit is narrowed to match. |
| Once a clone existed, every edge had 3 s for every change, and no such ban was checked | A change binds the copy that made it at once. A confirmed ban binds the other when its command returns ([bug 1030](bug-1030-ban-at-a-clone.md)). |
| Once a clone or a hidden image existed, no lockout was checked | All are. |
| A clone or an image could use a key of any age, for the rest of the run | Only an image that no clock gives away, and for the 25 s that its keys can last. A first limit of 13 s counted on its next mark, which images with no quorum can't make. An edge that starts among such images is excused with them, as nothing shows it what they are. Without that, 7 of 20,000 seeds failed. |
| A ban was not checked if any disk was harmed while its command ran | It is, by the same rule. |
| Runs with clones drew no crash, pause or partition | They draw all three, which found [bug 1039](bug-1039-paused-voters-served-as-they-woke.md). |
| Any machine that woke had 2 s, and so had its followers | See [bug 1031](bug-1031-misled-by-a-leader-that-wakes.md). |
| `continue-without` excused every ban that was not confirmed | It excuses none ([bug 1032](bug-1032-ban-lapses-with-its-voters.md)). |

**Cause.** Each excuse was written for a whole run, where its reason held for one machine or one ban.

**Test.** The seeds themselves, and the three planted breaches that those entries name.

A healed fleet still gets 26 s to serve. Of 6,000 seeds, 27 took over 10 s, and all of those had clones, whose founders back off.

Three changes draw or check less. `continue-without` keeps its victims off 9 s longer when there is an offer to make. Harm to the archive repeats the test of quorums once any disk has been harmed. And the three new faults share the runs with clones.

## What the new faults found and is still open

In seed 3200009932, as it was then drawn, a fleet and its clone were paused together for 30 s. After such a gap an epoch begins at once, before its mark, so both used one number with two secrets. No fix was built. Beginning that epoch a little later would close it for a prompt archive. `clones_that_return_together_from_a_long_outage_share_no_epoch_number` is expected to fail.

## A seed of the consoles' simulation that moved

The second reading of [bug 1031](bug-1031-misled-by-a-leader-that-wakes.md) redraws those runs. Seed 37 of `a_lossy_home_is_answered_in_time_when_its_edges_fail_in_turn` lost its silence, and of the seeds from 32 to about 1,550, only 1222 and 1407 had one. The second has lost it since. The test now pins 1222, and 37 must pass.
The seeds from 32 to 3031 were later run on both 7778b48a and 873ed00a. Four had a silence with 0.5 (37, 1407, 2767 and 2889), and five afterwards (720, 1222, 2026, 2889 and 2925). So the silence is old, and these counts show no change in its rate. All came within 3 s of the same moment but for 720, whose console got no answer to 11 datagrams in a row. A late forgery passed in 22 seeds before, and in 25 after.
