# A circuit breaker for a link that collapses

## The problem

When a link fell to 1 kbit/s for each of 300 consoles, the lab showed 19 to 22 s of silence. We had [put that down](rate-control.md) to consoles that cut too slowly.

The trial `collapse` draws such links at random, with 12 to 300 consoles and 1 to 30 kbit/s for each. At cb3f9c1, 24 of 60 seeds broke promise 3, some of them at 10 kbit/s each.
Counting the link's packets by cause showed that multicast hardly fell at all: a link of 0.4 Mbit/s was offered 2 for 44 s, and one of 1 Mbit/s was offered 6 to 12.

A link carries the layers of whichever console holds most. Each console's controller is allowed to conclude that a loss is not its own doing, since its own cut changed nothing. In a
crowd that is true for each of them, and one such console is enough. No controller that has to tell whose congestion it is can be right 300 times out of 300.

## The options

Each row is the first 60 seeds, and adds to the row above. Until the last two rows the largest crowd was 200. Eleven of the 24 failures had links under 60 kbit/s, whose 16 queued packets
alone take up to 15 s to leave. From the second row on, the trial gives no link less than that.

| Design | Seeds that broke promise 3 | What was wrong |
|---|---|---|
| None | 24 | |
| The edge closes a jammed link's layers | Not built | Its order has to cross the jam. It would also fall on healthy consoles, by a vote |
| A console that gets under a quarter leaves for 5 s, and starts afresh | 32 | Consoles tripped up to 4 s apart, so the link was never calm |
| It starts again under a limit, and tells its edge, which holds it off | 11 | An overload of 3 never tripped it, and unicast flooded in place of the layers |
| A milder overload behind a queue trips it too, and a limited console does not fetch | 8 | Some console was always trying the lowest layers, which fill a link of 100 kbit/s |
| It waits for an acknowledgement, and every answer to a report carries a hold | 5 | Consoles that had not tripped took turns to fill the link |
| **It waits for the edge's leave, and the edge tells all below the link of the jam** | 0 | It also tripped on lossy lines and capped homes |
| It trips only while the edge does not answer a ping | 0 | 11 of 12 seeds of the lab's case, with 300 consoles, still failed |
| **No leave before a second report, a hold overrides a late leave, a trip counts for 6 s, and no limit grows while the edge is unheard** | 0 of 90, and 0 of those 12 | Kept |

With the last row the worst silence was under 9 s in all 102 runs, and the lab's case passed.

## What each part gains alone

These are 60 seeds, on the builds at which each was tried.

| Part | Without it |
|---|---|
| A console whose jam the edge has confirmed fetches nothing | 2 seeds break |
| While limited, half as much loss is an overload | 1 seed breaks |
| The controller forgets what it believed | 7 of 120 break. Keeping only its line's rate gave 8 of 100 |
| Consoles that hold off don't count as deaf | 1 seed breaks, and `death-under-loss` loses 177 keys for 115 |
| Few handshakes on a jammed link | 6 seeds pass 9 s, for 1 |
| A trip counts for 6 s, not 2.5 | The lab's case, simulated: 18.4 s at worst, for 11.6 |

## Wrong guesses

| Guess | What happened |
|---|---|
| A tripped console should stop hurrying its probes | Worse in both kinds of case. A probe's answer is the cheapest refusal there is, and on a line that lost a third the silence reached 17.6 s |
| Loss alone can trip it | Homes that cap multicast tripped for ever, and never got to unicast. The ping tells them apart |
| 15 ms of delay is a queue | On a slow line that is one packet. Lines that lost a third tripped, were held, seemed deaf, and kept their link jammed: 40 s of silence |
| 60 ms is short enough | A link of 400 kbit/s with a short buffer has 40 to 60 |
| Any queue on a jammed link should trip it | Choked edges look like a jam, and their members fell to 76% of their speed |
| A jam can end 6 s after its consoles are held, not 12 | 2 of 12 seeds of the lab's case broke promise 3 |
| Any trip is a sign of a jam | An edge that had been paused read old ones, and held a crowd off a link that had healed. It now ignores those that waited 5 s |
| A limit should last while there is a queue | A capped home always has one. Seed 60698 of `mixed` never completed |

## Still wrong

- While a link stays collapsed, consoles get about a seventh of what it could bring them. They spend most of that time held off.
- After a jam, a console can need 20 s to regain its rate: 12 for the jam to end, 2 for its next report, and 6 to climb.
- A crowd of fewer than eight is never found jammed. Each console's limit then lasts only 4.5 s.
- The slack is small at 1 kbit/s for each console: reports, holds and keys alone take about half of that.
