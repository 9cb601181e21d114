# Giving way

## The problem

[The work on changing lines](own-line.md) left three regressions against 0.4. A video's segment took 10 to 23 s. TCP on a queue of 20 ms was left 4% in 2 of 40 seeds.
The kernel's test of a line that slows failed on busy cores.

Traces showed one fault behind most of it: **the console drew a lasting conclusion from one short look, and nothing took it back.**

| It concluded | From | What had happened |
|---|---|---|
| Leaves are fast | One packet that met less queue | The sender had stalled for 20 ms. The console then took what its own left layers let through for the line, and cut itself to 2 of 24 Mbit/s |
| This step is carried | 50 ms with no queue | A token bucket hid it, so the start reached four times the line |
| The line has 27 of 24 Mbit/s | Samples, less those of a stall | The burst from the bucket after the stall was counted |
| The line loses 22% by itself | The packets before the line was full | A video's segment or a stall had lost them. The console then took 61 of 50 Mbit/s |
| A link is full, or the line has slowed | A queue that stayed, or fell, after a cut of 3% | Beside a flow that gives no way, TCP keeps the queue pinned with a few packets, and takes up each cut |
| It is a policer | Loss in 40 packets that chance could explain | TCP had kept the queue full from the first packet |

## What was changed

The commit "Try rules for a line, with switches" has most of these behind the variable `OFF`. They were played on drafts, with 8 or 12 seeds, so few have a figure by themselves.

| Change | Figure |
|---|---|
| A retreat's relief must last 80 ms, and a fast leave is taken back if the overload returns within 2 s | With the next two rows, and a sender stopped for 25 ms at a time, a line carried 1.23 to 1.33 copies. Without the 80 ms and a recovery's longer wait it carried 1.29 to 1.41 |
| A first climb holds each step that may double an overload for 80 ms | It costs 100 MB at 1 Gbit/s 7%, or 0.1 s of 1.6 |
| With slow leaves, a recovery aims at the line's best, and then goes on as a small probe | Its highest rate on a line of 24 fell from 37 to 24.6 Mbit/s |
| The sample after a stall is left out if it has a burst | `uneven-paths` gained 3%, within chance |
| A policer must have lost nothing at all until it was full, and a rise remembers all its steps | TCP's least share in 40 seeds rose from 4% to 37% |
| Heavy loss on such a line needs no search | With the last row, a policer's first 20 s drop 3.6% and 6.0%, where they dropped 6.3% and 19%. Their stretch fell from 1.16 to 1.04 |
| A console pauses before it takes a whole line after a search, and keeps only the loss that the pause shows too | With the next row, a simulated video's slowest segment fell from 24.6 to 7.5 s |
| A mild overflow that a cut leaves is another download's, and no link's | See the last row |
| A sudden long queue that crowds out little makes the console give up half at once | That segment fell to 3.5 s. **Fading Wi-Fi paid 4%** on a draft |

With real processes beside a video over Linux's Cubic, a draft took 1.14 to 1.17 times what the video leaves, in four runs, and its slowest segments took 2.5 to 4.2 s.
The final code ran only on cores that were overloaded four times. It took 1.27 to 1.33, with segments of 3.4 to 6.5 s, and so missed the bounds of 1.25 and 4.5 s.
**Neither a quiet run nor the whole table has been made on it.** The last table of all lines and homes, on an early draft, had a p99 that was 2.7% worse than before.
`shared-homes` then had 2.60 and `links/four-groups` 1.81, where 0.4 has 2.25 and 1.71.

## Wrong guesses

| Guess | What happened |
|---|---|
| A recovery need only aim at the line's best | It judged 4% too much in 0.3 s, and leapt to three times the line. |
| On a policer, the end of loss times a leave | A full queue drops the layer that comes last in a burst, which is the one that was left. TCP's mean share fell from 45% to 28%. |
| A wrong guess of another download is cheap, since a lull follows | A lull went back to the old rate, so a cloud game or Wi-Fi kept the console between Share and Lull for ever. It now goes to what was carried, until the other download has been seen. |
| Repeated cuts behind a policer mean another download | Cubic's share went only from 9% to 10%. |
| A retreat should be timed by packets read, and not by the clock | On slow lines, 4 of 32 seeds of the flood of forgeries then broke their bound, where one had. |
| Stopping a console with a signal stands for a shortage of CPU | Its line carried 1.4 copies with a faultless controller and no drop at its socket, probably because its watchdog leaves its groups. |

The flood of forgeries passes with little room: 2.37 at worst, against 2.4. Three drafts failed it, and the choice among them was made on its seeds. It showed two real faults. A witness counted the queue of its own probe as a link's,
and a steady flow that had been imagined once was confirmed by every later probe.

## Not done

- **No state was deleted.** Retreat and Pause now do nearly the same job, and could be one.
- **Two consoles on one title still take different layers.** A draft was 5 to 10% worse than before on `second-console`. Any cut breaks their common set. They see the same queue, so both could go to one fixed set at the same lull.
- **One test could replace several rules.** While a queue drains, a console that is alone keeps the whole line's throughput, and one beside others does not.
- **A line with no queue** is not the controller's fault. The simulated sender's bursts are 5 ms apart, and that line passes about three packets of each, or 6.4 Mbit/s.
- A policer still starves another download, and a start with slow leaves still fills a long queue. Layers that double can't be added in smaller steps.

## Taken out again

The change landed as b39a92a7, and was undone within the hour. On the merged code it failed two simulated tests that had passed just before, and that pass without it:

- Seed 12 of `collapse` leaves a console with no block and no refusal for 10 s, which breaks promise 3.
- An eMMC at 900 Mbit/s takes 5.53 at one scale and 6.20 at another, where a tenth is allowed between them.

Neither was traced. The video and the short queue are therefore known issues again. Trace those two first, and then land its three parts one at a time, each with the whole table.
They [landed later](fair-starts.md).
