# Dividing links without estimating them

## The problem

Version 0.2 estimated each link's rate from its consoles' reports, and opened tiers of a carousel to fit. That took about 2,500 lines, and its
states did not end. Bursts of loss ratcheted a healthy link down to 1%, one lying console cut a backbone, and a 10 s outage left a full
link overloaded for minutes. On nested layers a console that backs off relieves its link by itself, so the estimate has no job left.

22c713d is the last commit with the estimator, its votes, tiers, shedding, trains, the shaper and the policing of held rates. 02b85f4 is the
last release in which they ran. a96589d removed them. The sender went from 225 constants to about 120.

## What is left

[The manual](../docs/internals/links.md) has the rules. These were the choices.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Should a title with few consoles go by unicast? | Never. A layer costs a link no more than the same rate by unicast, and costs the edge less | The old level, which weighed the two, and its margins against switching back and forth |
| What does a title cost? | The first layers, as many as any console says it would use | The sum of the consoles' lines. A console that is held to a rate reports that rate as its line, so the next layer would look free, open, overfill the link and close again. The sum now only bounds what unicast must leave |
| How do titles share? | By the fourth root of the crowd, as before, with the crowd rounded to a power of two | By the crowd itself, under which one console beside 10,000 gets next to nothing |
| What do homes without multicast keep? | Their even share, up to a quarter | Counting every console that fetches. Members of a closed layer would fetch, and so close the next |
| How does unicast wait? | A turn is a place in a count of bits, so a new rate applies to all at once | Turns booked as times, which needed a rule to restart the queue when room came back |
| How do keys go first? | They never wait, and have a fixed allowance | The shaper, in which they waited behind repeats. That was the cause of the overload that lasted for minutes |

The first four were reasoned, and the alternatives were not built. None of the remaining rules of the division has been switched off to measure it alone.

## Measured

Each is one run. Those marked * shared a machine whose load was 100 to 1,500 on 32 cores, and the others had an idle one.

| Case | 02b85f4 | Now |
|---|---|---|
| 800 consoles on a full link that is cut for 10 s: median and p99 stretch, longest wait | 2.0, 3.1 to 3.4, 70 to 104 s | 1.30, 1.38; 4.5 s* |
| 60 titles on links of 60 Mbit/s: time for all | 150 s | 123 s* and 127 s*, with under 0.3% by unicast |
| An edge dies under 60% loss: longest silence | 11 to 15 s | 6.4 s* and 5.6 s* |
| `overload`, the early crowd: median, p99 | | 1.14, 1.23 |
| `choked-edges`: median, p99 | 1.11, 1.22 | 1.12, 1.17 |

## The edge's port

With three ports of 40 Mbit/s and 60 of 80 homes on unicast, the homes with multicast had a median stretch of 1.35 to 1.43, against 1.09 alone.
A setting for the port's rate cures that only where somebody sets it, and a virtual interface does not know its rate. So the edge also asks the
kernel whether its channel socket still holds packets, and cuts unicast while it does. With no setting, those homes got 1.11 and the others 2.04,
where they had 2.3. Two runs on the overloaded machine gave 2.33 and 1.46.

The first idea was to watch the unicast sockets. They also hold packets that wait for the address of a neighbour that has gone, which would have
cut unicast for no reason.

## A home next to its edge

Without trains, only the connection's own controller limits a home without multicast. Behind a token bucket and under a millisecond from its edge, it
took each burst for the line's rate.

| Variant, on a virtual clock | Dropped at 20 Mbit/s; at 3 Mbit/s | Other lines |
|---|---|---|
| As it was | 66%; 93% | |
| Samples of 4 ms at least, and no restart within 4 ms of an acknowledgement | 1.6%; 1.2% | One 16 Mbit/s line fell from 94% full to 91% |
| The same with 10 ms | 0.4%; 1.1% | That, and 100 Mbit/s fell from 96% full to 88% |
| 4 ms, with the restart skipped only within 4 ms of a send | 16%; 1.1% | Unchanged |
| 4 ms, with the restart skipped only on paths under 4 ms. Kept | 1.6%; 1.2% | Unchanged |

On the kernel, six such homes took 1.29 times their lines' need and dropped 20% before (on the overloaded machine), and 1.10 and 0% after.
