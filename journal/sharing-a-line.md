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

## What failed

- **Buying the last blocks by unicast, as a console alone does.** Beside a rival that sent 20 to 50% of the object by unicast. An idle moment is not wasted there, as the rival uses it.
- **Leaving the loss to repair.** BBR does not yield to loss, so a slow line loses 10 to 20%. That took a [fourth companion](companion-channels.md#a-fourth-strength-and-when-to-take-none).

## What is not known

Two Tidecast consoles in one home each want 56%, and so do several rivals' worth of share. The console gives way further only once it loses 40%.
