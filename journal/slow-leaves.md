# Living with a gateway that takes 2 s to leave

## The problem

Plain IGMP forwards a group for 2 s after a leave. A console that joins the next channel at once overfills its line for that long, and damages every block in flight.
400fe04 learnt of a slow leave only from such damage: on the kernel it had a stretch of 1.28 to 3.33, with up to 83% by unicast. The host drops the packets of a group that was
left, so a console can neither use them nor see them.

## What was chosen

Leaves are slow until shown to be fast, since that mistake costs 2 s once and the other costs blocks. After its first leave the console asks for a train that fits only in
the room that the leave should have made. If the train's delay grows, the channel is still there.

The rest of the cost is 2 s for each round of channels, so the [plan](channel-plan.md#closer-laps-for-slow-leaves) was changed to need two or three rounds, not five or six.

## What to plan for, before the first leave

The first schedule is made before any test. In the simulation:

| The first schedule reckons with | Fast gateway, 90th percentile | Slow gateway, median |
|---|---|---|
| 2 s | 1.222 | 1.233 |
| 450 ms | 1.138 | 1.265 |

It is 450 ms. Nothing is joined in a left channel's place until the test, whatever the schedule reckoned with.

## Wrong guesses

- **That a slow leave should be tested again after each cut of the rate.** The line then has room to spare, so the train fitted and the gateway was taken for fast.
- **That a test which finds room proves a fast leave.** An edge stops a channel that has no members, which looks the same, and a small crowd has many such channels. So congestion that
  a slow leave would explain takes the verdict back, and does not lower the rate.
- **That the leave is still under way when its congestion is seen.** On a line of 2 Mbit/s a sample takes 0.9 s, and ended just after the leave did. The console cut its rate to a third, and
  took 47 s in place of 24. A sample now remembers what was leaving while it was taken.
- **That an overloaded fleet was slow to recover.** A test's latecomer took 5.6% longer than a lone console, and admission was suspected. It had no part. On a line of
  400 kbit/s a leave's test needs 1.401 s of the 1.50 s that it has, and the controller heard of the leave a turn late, which left 1.398 s. Over 12 seeds, stretch went from 1.16 to 1.26 to 1.16 in all.
- **That a join which fails just after a leave shows a gateway that keeps its groups.** A dead sender looks the same, and the verdict lasted for the whole download. It now lapses,
  and ends with any outage. `extra/fleet-restart` went from a p99 of 1.88 and 1.84 on two seeds to 1.78 and 1.73. In the simulation of it, gateways that do keep 4 groups had a median of 1.67 before and 1.66 after.
