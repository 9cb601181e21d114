# Finding a link's room by common loss

## The problem

[Witnesses' votes and consoles' trials](crowded-links.md) rested on each console's guess at whose queue it saw. On the generator's crowded links the slowest twentieth took 1.58 times the fluid bound's, and links dropped 8.8%.
A link that was full before its consoles came hid its queue in their least delay, and was never cut: 34 of 252 downloads did not finish.

## The design

A link's members get the same packets, so one that most of them miss was dropped above them. [The manual](../docs/internals/links.md#a-links-room) has the rules.

- **The sample follows from packet numbers.** Each layer has up to 64 evenly spaced packets in a slot of 200 ms, so a witness needs no instructions, and its sample is one word for each layer at any rate.
- **Silence means calm.** Only trouble is sent, so a calm link costs nothing, and a lost sample can only delay a cut.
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

## What I guessed wrong

- **"Overflows come from growth."** Most came from swaps. To go from 7 to 8 units a title closes three layers and opens one, and slow leaves keep all four on the link for 2 s. The link then read as a third narrower than it was. A layer now waits for those that make room for it.
- **"Three homes never miss the same packets by chance."** Three equal lines behind one sender's bursts do. A load under 1% of a link's room takes six witnesses.
- **"An edge knows the load."** One that had yet to hear of a newly opened layer read half the room, and its cut won. A sample's own layers now count as load.
- **"A sender says so whenever it skips."** It said nothing of a row that it could not read, and its link was cut for that.
