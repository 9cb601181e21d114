# Finding a link's room by common loss

## The problem

[Witnesses' votes and consoles' trials](crowded-links.md) rested on each console's guess at whose queue it saw. On the generator's crowded links the slowest twentieth took 1.58 times the fluid bound's, and links dropped 8.8%.
A link that was full before its consoles came hid its queue in their least delay, and was never cut: 34 of 252 downloads did not finish.

## The design

A link's members get the same packets, so one that most of them miss was dropped above them. [The manual](../docs/internals/links.md#a-links-room) has the rules.

- **The sample follows from packet numbers.** Each layer has up to 64 evenly spaced packets in a slot of 200 ms, so a witness needs no instructions, and its sample is one word for each layer at any rate.
- **Silence means calm.** Only trouble is sent, so a calm home costs nothing, and a lost sample can only delay a cut.
- **A link is a witness of its parent,** with what its own witnesses have in common. One rule then serves every level, and one liar on each access link can't speak for it.
- **A reading errs high.** The load is the most that may have been on the link, since the next reading can lower a room at once, and only slow growth raises it.

## The steps, in order

These are the table's rows on its tuning seeds. Each step has those above it. *Tail* is the slowest twentieth over the fluid bound's, and is good to about 0.1 on crowded links and 0.07 with several titles.

| Step | Crowded: p99, tail | Dropped | Several titles: p99, tail |
|---|---|---|---|
| Votes and trials | 5.22, 1.58 | 8.8% | 3.77, 1.36 |
| Common loss | 4.23, 1.47 | 4.0% | 3.95, 1.41 |
| A layer waits for those that make room for it | 3.90, 1.40 | 4.0% | 3.80, 1.37 |
| [The new controller](remembered-line.md), with no memory of its line | 3.81, 1.38 | 4.8% | **4.29, 1.46** |
| The same with a memory | | | 3.56, 1.25 |

On links that are full from the start, common loss alone took the p99 from 30.4 to 6.95 and drops from 22% to 5.8%, and every download finished.

**With several titles, no change to the division gained more than chance.** Links were about nine tenths used in the one that I traced. What helps is knowing the lines.

| Tried, with no memory | p99, tail |
|---|---|
| As it is | 4.29, 1.46 |
| Four gaps, and channels fill 96.5% | 3.98, 1.44 |
| No layer waits for another | 4.50, 1.52 |
| Unknown lines are guessed lower | 4.50, 1.57 |
| The sixth power of stretch, up to a stretch of 8 | 3.96, 1.43 |
| The fifth power, and lines are guessed higher | 4.39, 1.46 |
| That, and a change costs half as much | 4.30, 1.49 |
| That at the usual cost, and a title is charged only for layers that its fastest line can carry | 4.39, 1.45 |

Only that last charge was kept, since it is simply more exact. Most titles there have one console, which was charged by its line already.

## Neighbours

The first rule cut at every overflow, down to half of the load while one lasted. A video's bursts then cut the link again and again, each time from a lower load. Now a *brief* overflow, of under 0.7 s, undoes only a rise in the link's own layers.

| Three seeds | Every overflow cuts: p99; neighbours keep | Brief ones don't |
|---|---|---|
| `links/video-neighbours` | **10.45**; 101% | 3.20; 102% |
| `links/cubic-neighbours` | 4.03; 124% | 3.98; 120% |
| `random/neighbours` | **7.27**; 106% | 3.63; **98%** |

Neither rule promises 100%. With four consoles at a fifth of real rates, the first left videos 96% and Cubic 99%. A rule that does promise it needs the number of neighbours or their loss rate. At real rates that is about one packet in 100,000, and samples cover about 1,000 a second. A link with under three homes is not read at all.

## Drops, and their limit

A step of growth that fails overfills the link for about 3 s: 0.7 s to read it, 0.3 s to tell consoles, and 2 s for a slow leave. Layers make the least step about 9%. With a failure every 10 s that is 2.7%, before neighbours take any room away.
So 2% needs growth at most every 20 s or so, and the generator's rooms change every 16. Holding half as long again with smaller steps gave 4.4% for 5.1%, and a median of 1.59 for 1.55, so it was not kept.

## After a collapse

A jam used to outlast its last trip by 12 s, since a trip counted for 6 s even once its console was held off. It now ends 6 s after that. Two quicker ways to regrow the room were built and removed.

- **Doubling every 0.6 s, back to the former load** (7e54fc31). On a link that was still collapsed it overshot eightfold before any reading came, and jammed it again every 10 s. Consoles then shook hands with other edges.
- **Going straight back once a standing queue has gone.** At the lowest layers a slot has a packet or two, so readings have gaps, and each gap looked like the end of the collapse. One seed's slowest console took 91 s. It might work if witnesses also said that they are calm, which was not tried.

Any blind search is too slow for a target of 5 s. From a hundredth of the rate it takes seven doublings of 0.7 s each, after waiting on average 3 s for the last overshoot to clear, so about 8 s.

## On the reporting seeds

"Before" is b9b47a34. "After" is 6bc72add with [the hold on parts](dividing-many-links.md#homes-without-multicast-and-parts) that was later taken out. It has the new controller too, with no memory of its line, so a change is not this work's alone. Each cell has the median, the p99 and the tail.

| Row | Before | After | Dropped, % | Small packets a minute | Neighbours keep, % |
|---|---|---|---|---|---|
| `random/crowded` | 1.37, 3.39, 1.28 | 1.39, 3.40, 1.30 | 5.2 to 3.6 | 100 to 242 | |
| `random/titles` | 1.32, 3.63, 1.61 | 1.32, 3.52, 1.53 | 0.7 to 0.1 | 74 to 85 | |
| `random/full` | 2.92, 11.8, 3.06 | 2.18, 7.73, 1.91 | 22 to 9.8 | 198 to 269 | |
| `random/wide` | 1.12, 2.23, 0.98 | 1.12, **2.59**, 1.00 | 0 | 54 to **63** | |
| `random/collapse` | 1.40, 1.60, 1.13 | 1.44, 1.63, 1.16 | 1.2 to 1.1 | 60 to 81 | |
| `random/neighbours` | 1.77, 3.48, 1.19 | 1.25, **4.08**, 1.18 | 0.4 to 0.6 | 58 to 267 | 111 to 103 |
| `random/videos-at-a-fifth` | 1.90, 2.37, 1.21 | 1.38, 1.96, 0.97 | 1.5 to 1.6 | 67 to 311 | 91 to **87** |
| `random/cubic-at-a-fifth` | 1.24, 2.12, 1.28 | 1.26, 2.02, 1.15 | 0.1 | 85 to 155 | 100 to **95** |
| `links/crowded-nodes` | 1.40, 3.00, 1.36 | 1.46, 2.95, **1.46** | 6.0 to 5.2 | 92 to 221 | |
| `links/crowded-lower-effort` | 1.37, 3.43, 1.36 | 1.46, 3.08, 1.39 | 7.0 to 4.3 | 80 to 176 | |
| `links/many-builds` | 1.14, 1.76, 1.29 | 1.16, **2.27, 1.47** | 0 | 55 to 62 | |
| `links/60-on-a-swing` | 1.18, 1.75, 1.23 | 1.17, 1.70, 1.20 | 1.8 to **2.5** | 48 to 81 | |
| `links/cubic-neighbours` | 1.20, 1.48, 1.32 | 1.12, 1.31, 1.12 | 0.1 | 53 to 149 | 139 to 135 |
| `links/bbr-neighbours` | 1.19, 1.70, 1.32 | 1.16, 1.68, 1.19 | 0.3 to 0.4 | 56 to 125 | 104 |
| `links/video-neighbours` | 1.58, 2.11, 1.33 | 1.32, 2.08, 1.30 | 1.9 to 1.3 | 58 to 287 | 98 to 100 |
| `links/lower-effort` | 1.42, 3.75, 1.60 | 1.48, 3.05, 1.69 | 7.6 to 3.6 | 106 to 261 | 100 |

**The gain on crowded links' tail did not carry over from the tuning seeds.** What holds is that links drop less, and that a link which is full from the start is cut. After a collapse the median console is back in **17 s, where it took 12**, and the slowest in 22.5 s for 24.5.

The rows that got worse were not traced. These are my guesses:

- `many-builds` pays for layers that wait, and for a controller that finds its line later.
- A calm link's extra packets are samples from homes that have another download. They should ride with the next report.
- After a collapse the room grows from almost nothing, where a jam used to leave it uncut.

With real processes in the lab, on 32 cores, "before" ran once and "after" three times.

| Scenario: p99 | Before | After | Target |
|---|---|---|---|
| `caches-at-nodes` | 1.75 | 1.54, 1.43, 1.51 | 1.22 |
| `caches-at-region` | 1.41 | 1.18, 1.17, 1.18 | 1.20 |
| `hard-morning` | 3.11, with one unfinished | 2.84, 2.79, 2.80 | 1.9 |

Homes behind a router's repeater no longer take 15% by unicast, which is the controller's gain. In both misses the slowest are homes without multicast, at 1.6 and 3.7. They keep only a quarter of a link against the first channels, which is the next thing to try.

## Mending what got worse

All figures here are from the tuning seeds, and "0.6" is b9b47a34 on the same seeds. Other work on the controller landed between some of these runs, so a difference of a few percent is chance.

### A calm link's packets

On `random/wide` a console had 69.6 small packets a minute, where 0.6 had 57.2 and no samples at all gave 55.0. I had guessed that homes with another download sent the samples. Most came from plain homes, whose own probes overfilled their lines until a slow leave took effect.

| A witness on a link that is not watched | Packets a minute | Median beside neighbours: Cubic at a fifth, `random/neighbours` |
|---|---|---|
| Sends a loss's first three slots, and one in 32 | 69.6 | 1.32, 1.42 |
| Sends one packet once a loss has lasted two slots | 60.3 | |
| That, twice a minute at most, never just after a probe, and learns that it is a witness with its keys | 57.8 | **1.46, 1.61** |
| The same, with a loss's first slot alone | 58.6 | 1.44, 1.50 |
| That, and up to three *late* samples go with each report | **64.5** | 1.29, 1.32 |
| Late samples only while it has joined nothing | 57.4* | 1.46, 1.45 |
| **Late samples from 5 s after its start** | 57.4* | 1.40, 1.41 |

A star marks eight seeds, on which 0.6 has 58.2. Rationing alone kept the invariant, but neighbours' losses last a single slot, so links went unread and consoles took the queue for a housemate's.
Late samples cost no packet. They are too old to cut by, so they only have the link watched. The 64.5 was three homes that started together, overshot in the same slot and had a healthy link watched.

I first forgot to pass late samples to the link above. A backbone over links of one home each was then never read, which a seed of the recovery trial found.

A link that is watched still costs three to five times 0.6's packets. That is within [the budget](dividing-many-links.md#links-that-rest), and was left.

### Seven titles on a link

The ledger charged the slowest of `many-builds` 0.41 for layers that were closed though there was room. Its leaves are fast, and every swap left the room idle for 2.2 s, in case they were slow.

| Three seeds | p99, tail | `random/titles`, where many leaves are slow |
|---|---|---|
| 0.6 | 1.62, 1.23 | 3.77, 1.36 |
| Layers always wait | 1.93, 1.44 | 4.33, 1.40 |
| **They wait only on a link that has overflowed in the last minute** | 1.79, 1.29* | 4.41, **1.52** |
| They always wait, and an unknown line's stretch counts as 1.7 at most | 1.90, 1.39 | |
| Both changes | 1.73, 1.32 | 4.18, 1.49 |

The starred run had no waiting at all. With slow leaves the median fell from 1.40 to 1.37, but the tail may be worse, and links dropped 0.2% for 0.1%. The cap on unknown lines gained no more than chance, and was not kept.
Consoles could say whether their leaves are fast, but they learn that only by overfilling their own lines, which a short link never lets them do.

### Neighbours, again

A cut leaves the channels what they were carrying, and beside a video's bursts that is nearly all. A brief overflow that loses packets now cuts too, but only down to what so many consoles would get by TCP beside eight neighbours. That floor is what the first rule lacked.

| `random/videos-at-a-fifth`, with the third row's samples | Neighbours keep | Median |
|---|---|---|
| Brief overflows cut nothing | 88.7% | 1.44 |
| **Down to a share beside 8, if packets were lost** | 94.0% | 1.57 |
| The same for a growing queue too | 95.4% | 1.57 |
| That, beside 16 | 96.2% | 1.62, with a p99 of 3.48 for 2.78 |

Each point for the neighbours costs the consoles about 2% of their time, and no floor reached 100%. TCP gives way within a round trip, and a burst is over before a cut of 1 s can act. So only room that stands idle between bursts can match it.

### After a collapse, again

The 17 s for 12 was luck. On the tuning seeds 0.6 takes 15 s, and the new rules 12. A collapsed link goes through rounds of about 12 s, in which it is jammed for 7 s and then grows until it jams again. The row's collapse always lasts 25 s, so each version meets the end at its own point of that round.

| Eight collapses of 25 to 36 s | Median, slowest | Refusals | Dropped |
|---|---|---|---|
| As it is | 12, 20.6 s | 2,085 | 1.1% |
| A cut to under an eighth also doubles at each step, from the third | 12, 19 s | 2,453 | 1.2% |
| The end of a jam lifts the cut, and consoles' slow start finds the room | 11, 20.4 s | 3,011 | 1.9% |

Neither was kept. What quicker growth gains, it loses by being jammed for more of the time. Half of a jam and the climb come to about 8 s, as before.

### Homes without multicast as witnesses

Such a home holds its lowest layer, hears nothing and so sends no sample, which passed for calm. With a third of a link's homes like that, no loss could have two witnesses in three. A home that reports silence is no longer counted.

### Where it stands

These are the reporting seeds at df68d481, which also has that day's changes to the controller. "Before" is [the table above](#on-the-reporting-seeds). Each cell has the median, the p99 and the tail.

| Row | 0.6 | Before | Now | Also |
|---|---|---|---|---|
| `random/wide` | 1.12, 2.23, 0.98 | 1.12, 2.59, 1.00 | 1.12, 2.60, 1.00 | 54, 63 and 52.5 packets a minute |
| `links/many-builds` | 1.14, 1.76, 1.29 | 1.16, 2.27, 1.47 | 1.14, 1.81, 1.38 | |
| `random/titles` | 1.32, 3.63, 1.61 | 1.32, 3.52, 1.53 | 1.29, **4.26, 1.77** | |
| `random/crowded` | 1.37, 3.39, 1.28 | 1.39, 3.40, 1.30 | 1.39, **3.78, 1.41** | 5.2, 3.6 and **4.4%** dropped |
| `random/collapse` | 1.40, 1.60, 1.13 | 1.44, 1.63, 1.16 | 1.40, 1.58, 1.14 | Back in 12, 17 and 12 s |
| `random/neighbours` | 1.77, 3.48, 1.19 | 1.25, 4.08, 1.18 | 1.30, 2.58, 1.08 | Neighbours keep 111, 103 and 104% |
| `random/videos-at-a-fifth` | 1.90, 2.37, 1.21 | 1.38, 1.96, 0.97 | 1.43, **2.36**, 1.15 | 91, 87 and 92.5% |
| `random/cubic-at-a-fifth` | 1.24, 2.12, 1.28 | 1.26, 2.02, 1.15 | 1.22, 1.90, 1.12 | 100, 95 and **93.7%** |
| `links/lower-effort` | 1.42, 3.75, 1.60 | 1.48, 3.05, 1.69 | 1.56, **3.83, 1.89** | |

`random/full`, `links/60-on-a-swing` and the other rows were not played again. On a link that is a quarter of its map's rate before 24 consoles come, six seeds' p99 went from 3.41 to **5.24**, where 1.66 is possible.

**So the invariant and `many-builds` were paid for on crowded links.** These losses were not traced, and the causes below are guesses.

- The first overflow is read later. A console's first 5 s give no late sample, and the next waits for a report. An alarm for a *heavy* loss in those seconds would cost little.
- With slow leaves, a link that does not wait overflows once a minute and is cut. It could remember for longer that it must wait.

The targets for the tail, of 1.10 and 1.15, still miss. No division gained more than chance, and what helped was [knowing the lines](#the-steps-in-order). The target of 2% dropped has [its limit](#drops-and-their-limit) at about 2.7%.

## What I guessed wrong

- **"Overflows come from growth."** Most came from swaps. To go from 7 to 8 units a title closes three layers and opens one, and slow leaves keep all four on the link for 2 s. The link then read as a third narrower than it was. A layer now waits for those that make room for it.
- **"Three homes never miss the same packets by chance."** Three equal lines behind one sender's bursts do. A load under 1% of a link's room takes six witnesses.
- **"An edge knows the load."** One that had yet to hear of a newly opened layer read half the room, and its cut won. A sample's own layers now count as load.
- **"A sender says so whenever it skips."** It said nothing of a row that it could not read, and its link was cut for that.
