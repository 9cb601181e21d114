# Which rules for retries and overload earn their place

## The problem

The rules by which a console retries and an edge rations had grown one failing case at a time, and none had been measured alone. A rule should stay only if, without it,
some case is 3% worse in stretch or a tenth worse in unicast, or breaks a promise.

## Method

The example `crowds` of `tidecast-sim` has the cases. Each of 58 rules was switched off in turn, on two seeds of 16 cases, at 7077ae4. Two seeds are few: any change
redraws every console's luck, which alone moves a p99 by up to 10% and a worst silence by 3 s. So the rules that showed nothing beyond that were then switched off
together, on five fresh seeds and 1,200 seeds of `faults`.

## Kept, with a case that needs them

| Rule | Without it |
|---|---|
| Keys are sent unasked to members that are not heard | `choked`: median 1.17 to 1.61, and every console leaves for want of a key |
| Many silent consoles are an outage, and hold off | `choked`: 15.9 s of silence |
| Deaf consoles hold off on a jammed link; few handshakes there; its slow start | `collapse-unicast`: 31.6, 19.8 and 18.6 s of silence |
| Only a large packet earns an answer | `collapse-unicast`: 11.9 s |
| Repeats are charged to a console's next turn | `death-under-loss`: unicast 19% to 23% |
| The reserve; and a newcomer has none at first | `full-on-bad-lines`: a breach on both seeds, for each |
| A console that queues hurries at the last; and asks the same edge again | `full-on-bad-lines`: 27.3 and 16.1 s |
| The edge calls a silent console 40 times a second | `full-on-bad-lines`: 11.2 s |
| Probes persist on a doubtful line | `restart`: 12.3 s |
| A console asks faster, and moves sooner, as its 10 s run out | `death-on-bad-lines`: 10.4 s to 11.9, for each |
| The first few blocks are acknowledged at once | `small-title`: median 3.05 to 4.05 |
| An edge that sends no block for 20 s is left | `hung-disk`: p99 2.1 to 6.0 |
| Handshakes wait for an answer to a probe; refusals back off; one large packet goes at a time | Unicast rises by two thirds in `full-on-bad-lines`, a fifth in `last-edge`, and a quarter in `keys` |

## Deleted

- A trial period for each new edge, and leaving an edge that makes no offer. The rules for a mute edge and a hopeless one cover both.
- Moving to an idler edge while holding off.
- Taking fetches back when an edge falls silent. With a carousel it spared a recovering link. A fountain's members hardly fetch.
- A shorter first gap between retries, and the memory of a slow answer.
- Refilling the reserve with time, and not refilling it after a slow answer.
- A second threshold for a lossy line, and a least count of packets to judge it by.
- A cap on the wait after `Busy`, which the edge already caps, and a separate cap on the gap between handshakes.
- A lower threshold for an outage that has begun.

With all of them gone, no case broke a promise on five seeds, and `death-under-loss` took 13% by unicast where it had taken 15%.

## Kept, though these cases showed no gain

| Rule | Why |
|---|---|
| Longer patience while channels serve, the grace for an overloaded fleet, a total outage, and the wait before calls | Without them all, the worst second of `choked` had half as many packets again. `choked-edges.toml` bounds that |
| A stateless reset frees the reserve | It halves a rare [breach](fault-seeds.md) that these cases don't have |
| Slow probes and growing rests in a queue | They are for an edge that is [out of CPU](out-of-cpu.md), which the simulation only imitates |
| A share for handshakes, and counting a rise in demand only once it is told | They were [measured](retry-budget.md) on thousands of consoles, and never bind with a hundred |
| A lane for hash lists and small fetches, their slower pace beside a channel, and the share kept for homes without multicast | These titles' lists are one packet, where a real one is 1.5 MB. Not measured at that size |
| Leaving a mute edge, telling a hold late, and a faster first round for a late search | Each closes a gap in promise 3 that none of these cases opens |
| Credit for a handshake's second flight, jitter, and a `Busy` that grows | Not shown to gain. No case has a Retry, and the last two need a large crowd |

The rules by which edges elect senders were not switched off.

## What the fresh seeds found

`choked` broke promise 3 on one seed in five, with or without the deletions, for two reasons.

1. With 25 consoles on a thread, it took 11 s for 16 to be silent at once, and the edge had just closed the first of them. They could not shake hands through the choke:
   22.5 s. An edge now closes none while many are late.
2. A console finished a handshake with another edge, whose last packet never arrived, and left an edge that was still sending it keys and refusals: 13.4 s. Restoring the lower
   threshold for an outage did not help. While it hears its edge, a console now waits for the new one to confirm.

One console in 840 of `death-on-bad-lines` was silent for 10.4 s. Its edge died 3 s after it arrived, on a line that lost a third in bursts. That is not mended.

## Fewer numbers

Twenty-five constants of the console's retries and the edge's calls went in 9a9edc1. Five were all 4.5 s and meant the same, and others now follow from the timer that they must outlast.
A few moved a little, such as the spread of returning consoles from 0.4 to 0.3 s. The simulation's tests passed unchanged.
