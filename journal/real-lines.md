# Making the fabric fail where the kernel does

## The problem

On the fabric, 400fe04 had a p99 stretch of 1.10 with 0.06% unicast. Behind a Linux token bucket it had 1.5 to 2.0, with 25 to 66%,
and beside BBR it did not finish. The fabric's lines were plain wires, on which the spacing of two packets gives the rate away, and
nobody else used them. A new rate control could not be judged there until the old one failed there too.

So the old product was built on the new fabric, and run through the cases that had been measured on the kernel.
[The tables](../docs/internals/fabric-accuracy.md) have the result. No setting of the model was fitted to those downloads.

## The rival is run when the line is next used

A line has no clock of its own. It stores only when its queue is next free, so a packet's fate is known when it is offered.

| Option | Verdict |
|---|---|
| A real TCP stack through a TUN device | Not built. It needs root and real time, so the simulation could not use it |
| A fluid model of the window | Not built. Which flow loses at a full drop-tail queue is the whole question, and it depends on bursts |
| **A packet-level sender, caught up just before each of the console's packets** | No timer and no thread. The 24 runs of its test cover 840 s at up to 4,000 packets a second, in under 0.3 s |

## What it took to match Linux's BBR

Reno matched at the first try, with every share within 4 points. BBR had the right shares and too little queue and loss.

| Change | Queue beside 1% UDP, 250 ms buffer | UDP lost at half load, 20 ms buffer | The same, policer |
|---|---|---|---|
| Linux | 24 ms | 4.2% | 13.3% |
| First model, with 0.25 ms of noise on acknowledgements (its UDP load was 0.2%) | 12 ms | 2.2% | 4.3% |
| **0.5 ms of noise** | 20 ms | 2.6% | 3.6% |
| 1 ms of noise | 21 ms | 2.7% | 3.4% |
| **The policer asks every packet for a full packet's tokens** | 20 ms | 2.6% | 4.5% |
| Compressed acknowledgements during loss, dropped | 20 ms | 2.9% | 4.6% |
| A policer with a queue of two packets, dropped | | | 4.3% |
| **One recovery may end and the next begin on one acknowledgement** | 20 ms | 3.1% | 6.9% |

The noise is the one fitted number. BBR takes the greatest of its samples, so noise lifts its estimate above the line's rate, and it
then stands at the limit of its window, as it does on Linux.

We guessed that Linux's compression of acknowledgements made BBR press harder under loss. It made little difference. We then
blamed the two packets that the kernel's policer holds. With them, the steady flow at 30% load lost 0.3 to 0.7% against Linux's 10%, so
that was worse. What helped was in the sender: the model passed through the open state between two recoveries, and each time BBR spent a
round conserving packets. Linux goes from one recovery to the next within one acknowledgement, and BBR never sees the gap.

Behind a policer BBR is still too gentle, by up to 6 points of share. The cause was not found.

## Homes in one run are not independent

The first comparison put all kinds of home in three scenarios, six homes of each, to save time. Three rows then disagreed:

| Case | Kernel | All in one run | A run of its own |
|---|---|---|---|
| The line is the fastest on sale | 1.08 | 1.13 | 1.08 |
| 2 s leaves | 1.92 | 5.57, some unfinished | 1.90 |
| Beside BBR | unfinished | 5.70, some unfinished | unfinished |

We suspected the model of a slow leave. The first row's account of time showed the cause: 1.7 s of parity, which the fleet had
turned on for the other homes' loss. Each case now has its own scenario. A slow leave needed no change to cost what it costs on a
bridge. The scenarios lift the gateway's limit of 16 groups, which the bridge does not have.

## What still differs

A 5 ms bucket gives 1.52 on the fabric and 1.17 on the kernel. Three more kernel runs, on two busy cores, gave 1.13 to 1.81 with 19 to
31% unicast, so the kernel's own spread covers much of the gap. A plain wire gives 1.07 against 1.14, and one more kernel run gave 1.26
and 1.29. The fabric's bucket has a perfect timer, and `tbf` with room for one packet does not. That was left alone.
