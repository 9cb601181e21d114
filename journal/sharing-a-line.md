# Taking half of a line beside another download

## The problem

Beside Reno or Cubic, 400fe04 left TCP 4 to 11% of the line. Beside BBR it had not finished after 200 s. Channels can't follow TCP's sawtooth, because each change of rate is a
change of channels in mid-lap. A controller that yields to delay starves beside Reno, and one that yields to loss starves beside BBR.

## What was chosen

The console does not compete packet by packet. It decides whether it has company, and then holds 56% of the capacity, whatever the queue does. Parity and loss come out of
that, which leaves about half of the useful bytes. From time to time a train tests whether the rest of the line is free.

It has company if a cut to what was delivered does not end the congestion. That alone missed a rival on a short queue, which is empty for part of every sample. The second sign is
the delay of the packet that follows a loss: a queue drops only when it is full, and evenly paced channels can't fill it in bursts.

On the kernel, with a 50 Mbit/s line, one run each:

| Rival, queue | Tidecast | nginx |
|---|---|---|
| BBR, 20 ms | 2.05 to 2.2 | 2.1 to 2.2 |
| Reno, 20 ms | 1.97 to 2.08 | 2.08 to 2.19 |
| BBR, 250 ms | 2.07 to 2.2 | 2.0 |
| Reno, 250 ms | 1.87 to 2.32 | 1.76 to 1.78 |

## Cubic on a short queue

shared-homes.toml passed on some runs and left Cubic a median of 33% on others. The mean hid two kinds of home, and we had looked only at the mean. In most the rival
had 44%. In a quarter it had 6 to 28%, and the console never knew that it was there. Either the first trains had read the console's share as the line, or the console had
taken the whole line, and Cubic's few packets kept the queue full with no change of delay to show it.

The delays of those homes show a sawtooth of a few milliseconds, with the losses at its peaks. Evenly paced channels can't make that. It now calls for a train, as does light loss
that goes on, and the train need lose only a fifth where it had to lose three fifths.

| 96 simulated homes | Cubic's mean share | Homes where it had under 25% |
|---|---|---|
| Before | 0.374 | 8 |
| With the sawtooth (c5b8653) | 0.44 | 0 |

The first form saw downloads that were not there. On a line of 3 to 6 Mbit/s, one packet is 2 ms, repair follows each loss, and each test left a queue for the next. So the
console's own unicast and trains are now taken out, and the test needs a train of ten packets. A test that we wrote afterwards, with burstier channels, found
a home that still starved Cubic. Its queue never moved, which is why steady loss counts as well.

## What failed

- **More parity beside BBR.** 40% in place of 28% took unicast from 2.0 to 1.7%, and the rival from 0.41 to 0.37. Most of that unicast is from the first seconds,
  when BBR still believes in the whole line. Beginning with the heaviest companion gave 1.8% at no such cost.
- **Leaving those first blocks for the next lap.** It gave 1.7%, and the median stretch rose from 1.98 to 2.14.
- **Buying the last blocks by unicast, as a console alone does.** Beside a rival that sent 20 to 50% of the object by unicast. An idle moment is not wasted there, as the rival uses it.
- **Leaving the loss to repair.** BBR does not yield to loss, so a slow line loses 10 to 20%. That took a [fourth companion](companion-channels.md#a-fourth-strength-and-when-to-take-none).

## What is not known

Two Tidecast consoles in one home each want 56%, and so do several rivals' worth of share. The console gives way further only once it loses 40%.
