# Keeping multicast only while it pays

## The problem

An access point sends multicast at a fixed *basic rate*, from 1 to 24 Mbit/s, in the air time that unicast also needs. At 6 Mbit/s on air that carries 50, each byte of multicast displaces eight.
A console kept the layers that passed, and filled the rest by unicast, as if the two had separate limits. It took over 90% of the air, and had half of a title after 3.5 times the time that it needed.
The target is within 10% of `--unicast-only`.

Such Wi-Fi looks like a slow line, a line that another download has just filled, or a crowded link. To mistake any of those for it costs the edges a whole title.

## Options

| Option | Verdict |
|---|---|
| Ask the system whether the interface is Wi-Fi | Not built. It misses a wired console behind a wireless bridge, and says nothing of access points that convert multicast. It would be a good hint for trying sooner |
| Read the basic rate from the spacing of packets | Not built. At 12 Mbit/s they are 0.9 ms apart, and Wi-Fi's jitter and batches are longer |
| Compare unicast with and without a layer beside it | Not built. It alone would tell air time from a separate cap, but fading changes unicast by up to half within seconds |
| Make unicast the last [route](repeater-routes.md), with a trial like any other | Chosen. The trial's bytes are useful, so only the time on layers is lost |

## What each rule gains

The Wi-Fi is the simulation's, with 24 seeds of 150 MB on lines of 40 to 120 Mbit/s. That takes about 15 s, so 10% is 1.5 s. A cell has the median and the worst time over that of `--unicast-only`.

| Version | One queue | Fair air time | Any, with leaves of 2 s |
|---|---|---|---|
| The first | 1.03, 1.34 | 1.09, 1.33 | 1.24, 10.7 |
| With [unicast that fills uneven Wi-Fi](unicast-congestion-control.md) | 1.04, 1.14 | 1.05, 1.14 | 1.24, 3.12 |
| Layers count only once they have begun to come, and a shortfall of 15% is enough | 1.04, 1.14 | 1.05, 1.32 | 1.21, 1.57 |

Most of the work went into lines that are not Wi-Fi.

| What went wrong | Cause | Change | Share by unicast |
|---|---|---|---|
| Beside Cubic, on a long queue | A layer that had only just been joined counted as missing | Layers count once they flow | From 68% to 2.4%, of 100 MB |
| `shared-homes` | A rival's slow start lets only two thirds of the layers through for a moment | One glance decides only if under 53% comes, which a slow start can't cause | From 8.6% to 0.29% |
| A basic rate of 24 then took 2 s to find, and missed the target | 64% of the layers came | It is also enough that layers above the slowest line's rate are choked | 0.96% after one glance, and 0.45% after three, which was kept |
| A gateway that takes 1.4 s to join | The measurement began at the join | It begins at the first packet | |
| Three seeds of `recovery` | Their lines are scaled, so all were under 54 Mbit/s, and got a trial while a link held them back | A trial with no sign of Wi-Fi is only for the low end of the lines on sale, and after 15 s | |

**The first step.** A start at 16 Mbit/s leaves an access point that sends at 1 with 15 s of queue for each second. So a console first holds one layer of about 2 Mbit/s.
That costs every home about 0.1 s: the rows `100MB` and `100MB-at-1Gbit` are 3% and 7% slower. We accept that, since the other price was a broken promise of no silence.
At first the step ended after a second of silence. That change of layers began the silence again, and a home with no multicast reached its provider's repeater after 2.0 s. The step now waits for a packet.

**Crowds.** No console starts a trial unless its edge has unicast to spare or names a relay, or while a link is known to hold it back. Once unicast is scarce, it must bring twice as much as layers did.
A console that has left its layers tells its edge, which then keeps room for it on its links, and `status --links` gives the reason.

## On the kernel

These are stretches of 100 MiB, through a model of an access point between two TAP devices that carries 50 Mbit/s. No real Wi-Fi was used.

| Access point | Three runs |
|---|---|
| One queue, 6 Mbit/s, before | 48 to 52% done at 3.5. A game waited about 580 ms |
| One queue, 6 Mbit/s | 1.10, 1.11, 1.11. The game waited 18 ms |
| Fair air time, 6 Mbit/s | 1.10, 1.10, 1.10 |
| One queue, 1 Mbit/s | 1.12, 1.14, 1.18 |
| One queue, 12 Mbit/s | 1.12, 1.21, 1.22 |
| Fair air time, 24 Mbit/s | 1.12, 1.17, 1.17 |

`--unicast-only` took 1.08 under 0.4, so two runs at 12 Mbit/s miss the target.

**A busy machine then showed wrong verdicts** that the simulation had not: two tests and one run at 940 Mbit/s took whole titles by unicast. No log was kept. The likeliest cause is a pause of the sender's in the first glance.
So a whole glance now counts only as the second in a row, no trial starts beside wanted blocks, and a first verdict is always checked if 500 MB are left. One test still failed once in three runs, on a verdict from 30 packets.
So a first verdict on layers that brought under a third of the slowest line is checked after 2 to 3 s. The tables above are from before these four changes. With them, one run of each of the five access points gave 1.11 or 1.12.
That test has passed once since, which does not show that wrong verdicts are gone.

## What is left

- **With leaves of 2 s,** the layers keep the air for that long after the verdict, and their queue for longer. The cost is about 3 s, whatever the title's length. A console could remember the verdict for its network.
- **`shared-homes` takes 0.45% by unicast,** where it took 0.03%. A trial is a few seconds of one line, so that share falls with the title's length.
- **A home with a separate cap on multicast** also leaves its layers if they are below the slowest line. It is no slower, but 89% came by unicast, against 67%.
- **A basic rate above the slowest line on sale** is tried only in a download that would last over 1,000 s.
- **With no unicast to spare and no relay,** a console on such Wi-Fi keeps its layers, and so the air.

## A named repeater goes first

Once this was merged with the quicker climb, a console whose multicast only trickled went straight to unicast, and 13 of 14 runs of `native_multicast_that_trickles_gives_way_to_a_repeater` failed.
Unicast's trial needs one second of measurement, and a repeater's needs two. Unicast now waits up to 4 s while a repeater that the edge names is untried, and 12 of 12 runs passed.
It does not wait for the home router's, since most routers have none.

## A lower-effort class

A change elsewhere moved the seeds of `links/lower-effort`, and the neighbours then kept 52% of what they would beside TCP. Consoles had tried unicast before the edges knew that the class was starved.
Unicast won, since it is not in that class, and a third of all bytes then came that way.

| Rule | Neighbours keep |
|---|---|
| No trial while the edge says that such a link is crowded | 52%. The trials begin before that word |
| That, and a return to layers at that word | 47%. A console with no layer is no witness, so the word stayed away for 330 s |
| **No trial at all below such a class** | Over 95% on each seed |

The price is that Wi-Fi with a basic rate stays on multicast there, which is a known issue. A trial whose unicast is itself marked as lower effort would tell the two apart.

## On new seeds

These are 24 seeds from 7000, of 150 MB on lines of 40 to 120 Mbit/s. Times are over those of `--unicast-only`.

| Access point | Median | Worst | Seeds over 1.1 |
|---|---|---|---|
| One queue | 1.05 | 1.24 | 4 |
| Fair air time | 1.06 | 1.24 | 4 |
| One that turns multicast into unicast | 1.09 | 1.25 | 9 |
| Any, with leaves of 2 s | 1.29 | 1.70 | 22 |
| The same, with 2 GB | 1.07 | 1.33 | 7 |

So the target holds for the benchmark's four homes on the kernel and at most medians, but not in every home. Three slow seeds were traced, and none was mended.

- In two, rate control held no layer for 1 to 2 s while it waited for a leave. The route's meter starts afresh then, so the trial came after 3.3 and 5.2 s. A console that holds nothing has the best moment for a trial, and that is the next thing to try.
- In the third, the air faded by up to half. Rate control took that for another download, and kept to half of the line for much of the time.
