# Finding a link's real rate

## The problem

The map will be wrong: a link loses a member, or other traffic takes part of it. A console that backs off does not relieve a shared
link, which carries every channel that any console is on. So the fleet must find the rate, from consoles that can't tell a full
link from a full line. The manual of 0.2 has the result, in `docs/internals/links.md`.

Figures are from `examples/shared_link` in `tidecast-sim`: the median and the worst console's stretch, as means over 3 to 8 seeds.
A worst figure moves by about 0.1 between builds that should not differ. Other work landed between some of the steps.

## What counts as evidence

| Rule | What went wrong |
|---|---|
| One vote for the whole fleet, on loss with a long round trip | A link under a minority was never rationed, and one under a majority slowed everyone |
| A vote for each link, on two back-offs running | Healthy links stayed cut, and one that lost 5% under every console was never cut |
| Loss of 2% with a queue (8cb8ead) | Homes that each had a BBR download got an idle link cut from 200 to 2 Mbit/s, for minutes |
| The same, from paths that were calm until lately | A link that slowed while its crowd was arriving went unblamed for 6 s, as newcomers have no past. One console heard nothing for 10 s |
| **The same, or below a link that was calm until lately** | That link is blamed 3 s sooner. Rare, short cuts remain when only homes with other downloads are left |

Reports first gave loss as a total. A report that straddled a fall blended it with the seconds before, so a link that fell to
6 Mbit/s was cut to 34, 22, 13 and 4 over four seconds. With the loss of the last 0.6 s the first cuts were 21 and 10, within two.

A cut is a trial, and was first taken to have worked if any later round failed to accuse the link. Six homes that each lost a third
sent too few reports for a round, so their link stayed cut for ever. A cut now has to halve the loss.

## Growing back

Every packet that overflows a link is lost to the whole crowd, and must be repaired once for each console or waited for. An
estimate that was simply told the truth shows what that costs on a link that halves:

| The fleet learns the true rate | Stretch |
|---|---|
| From the start, with no fall | 1.24, 1.52 |
| 1.5 s after the fall | 1.31, 1.73 |
| 3 s after | 1.37, 1.77 |
| By a timer that grows the estimate 2.7 times in 12 s, which overshot by 40% | 1.68, 2.21 |
| **By 3% a second, and faster only once the link has carried more than before** | 1.37, 1.85 |

Reports every 5 s from calm consoles later made the last row about 1.44, 1.94. Three ways to recover sooner gave nothing:

| Tried | Result |
|---|---|
| Growing faster while the load is under the estimate | 1.57, 2.33, against 1.44, 1.92. The unused headroom is taken all at once |
| Growing faster after a deep cut | No sooner finish, twice the unicast, and one broken promise in six runs |
| Opening more tiers while the link is under 80% full | 1.50, 2.09, against 1.47, 2.14 |

A console used to keep its backed-off rate for 4 s after the fleet's word. In that time its planner settled on the slowest channels,
whose laps then set its finish. It now holds only if heavy loss comes back.

## What a fall costs

The worst console's stretch over 8 seeds, on top of [catching up](catching-up.md) but for the first row. The rows are from several builds.

| | Halved | Shallow | Metro |
|---|---|---|---|
| Before | 2.00 | 1.96 | 1.74 |
| Brisk channels ranked first | 2.15 | 2.17 | 1.69 |
| The same, with an early blame on 1% of loss and fewer trains | 2.18 | 2.18 | 1.70 |
| Consoles may join any channel that flows, with channel repair and fewer trains | 1.97 | 2.02 | 1.60 |
| Closed tiers give way to open ones, with channel repair and fewer trains | 2.00 | 1.91 | 1.57 |
| Closed tiers give way, and tiers open for the whole estimate (ad252bc) | 2.10 | 1.93 | 1.56 |
| **Closed tiers give way, with channel repair and faster regrowth** (3b47ddf) | 1.88 | 1.85 | 1.68 |
| Brisk first, closed tiers giving way, the whole estimate, an early blame, channel repair and fewer trains | 1.87 | 1.63 | 1.61 |

The third row cut the packets that `shallow` dropped from 3.1% to 0.9%, and gained nothing. So the guess that loss is the cost was wrong. The
cost is the segments that are left part way, whose rest comes round a lap later.

The last row was not taken. Its blame needs no queue, so it would cut any link whose homes lose 1%. With tiers for the whole estimate, five consoles of
`congested-minority-breaks-promise-3` did not finish in time.

Repairing a cut link's losses on the channel is a trade. `congested-minority-breaks-promise-3` passed five runs of five with it, its last console finishing at 96 to 104 s
of the 120 allowed. With the faster regrowth alone it passed one of two. But repair slows a channel for its members on healthy links too. This is the p99 of the early healthy crowd
in `one-slow-link-slows-healthy-consoles`, on several seeds:

| | p99 |
|---|---|
| No fault | 1.13, 1.13, 1.14, 1.17 |
| The fault, with no repair on the channel | 1.13, 1.18, 1.19 |
| **The fault, with it** | 1.13, 1.14, 1.16, 1.20, 1.21, 1.22 |

The medians differ by under 0.005. At the p99 the fault seems to cost about 0.03, where 0.02 is the goal, but these runs are too few to tell that from noise.

## A link that all but fails

With 90 consoles behind a link that fell from 150 to 6 Mbit/s, refusals did not get through for 10 s. Counting what was offered to the link
showed two causes. Each console had backed off to one slow channel, and those added up to 13 Mbit/s. And QUIC was sending 10 Mbit/s
of retransmissions, where 2 had been booked: a least window of 4 packets is a lot when 90 connections have it.

Over 100 drawn crowds, links and falls (`random --first-seed 300`), which no fix was made with:

| | Runs with a silence over 10 s |
|---|---|
| Neither remedy | 5 |
| Consoles leave every channel under a trickle | 4 |
| The fleet flushes the link | 1 |
| **Both** | 0 |

In two of the last row's runs a console finished after the simulation's deadline. A repeat on a later build had one silence and one late
finish. So did 60 more on 9e58d00 (`--first-seed 400`), on links with 5 and 10 kbit/s for each console.

Wrong guesses:

- **That the first breaches were all the product's.** The simulation stepped its edges in a fixed order, so the last one never got a packet
  into a full queue. They now take turns.
- **That telling consoles to hold off would help.** It also stopped the reports that the estimate needs. Of 60 runs, 14 failed, against 9.
- **That every swamped link should be flushed.** A flush throws away each segment under way, which cost 20 consoles on 5 Mbit/s more than the fall did.
- **That a turn for unicast can be timed when it is booked.** Turns that were booked during a flush lay minutes ahead, and consoles waited
  for them on an empty link. The queue now begins again when the room has tripled.
