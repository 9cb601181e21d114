# Homes without multicast on a shared access link

## The problem

In the lab, `caches-at-nodes` had a p99 of 1.43 to 1.54 and `hard-morning` 2.8. The slowest were fast lines without multicast. Their time went to unicast that was slower than the link had room for.
On one link of 60 Mbit/s, channels took 12.5 and relays sent 16 to 33, while two homes wanted more.

A run of the lab takes six minutes and needs a quiet machine. So the simulation can now play a scenario with one relay above all its links, as `lab=FILE.toml+relay`.
The files need their `[[relay]]` and `[[site]]` tables and their faults of edges taken out, and homes behind a router's repeater become wired ones. That gave 1.51 and 2.79, with the same homes in the tail.

## The causes

| Cause | Now |
|---|---|
| A ticket was an even share, or what the others could not take. Each was thought able to take twice its rate | A console reports its line once a relay sends less than the ticket allows. Past the slowest line's rate, shares go with lines |
| A ticket was renewed early only to lower it | So is one that could be a tenth higher |
| Channels were charged for the layers that members would take in a probe, and for the lines of members that heard nothing | They are charged for what those lines can hold |
| Such homes kept a quarter of a link at most, even against channels with one member each | With up to 16 members on an access link, both kinds get the same share of what they ask. That fades as the channels' crowd grows |
| A first report covers the wait for multicast, so a line of 20 Mbit/s read as 0.7 for 5 s | An unknown line is guessed high, and a report goes with the request for tickets |
| A rate was taken over 2 s at least, even between reports 0.75 s apart. The edge then read a link's load, and so its room, too low | The last rate fills in the rest |
| Homes on unicast counted in a title's crowd, which diluted its members' claims | They don't |
| Below a crowded link, each word of its trouble put off a trial of unicast by 5 s. Wi-Fi with a basic rate stayed on layers for 30 to 50 s | Layers that are choked while nothing else holds them back are left at once |

These are tuning seeds, with a sixteenth of the links in each.

| Step | `caches-at-nodes`: p95, p99 | `hard-morning`: mean, p95, p99 |
|---|---|---|
| Before | 1.25, 1.51 | 1.29, 2.15, 2.79 |
| The first four rows | 1.17, 1.26 | 1.22, 1.72, 2.12 |
| The guess, the crowd, and a first silence that ends 0.2 s sooner | 1.14, 1.19 | 1.22, 1.66, 2.44 |

The p99 of 298 downloads is the third worst, so the last column's 2.12 and 2.44 can't be told apart. Rows within a step were not measured alone.
On three links with nine homes each, the mended rate took the mean from 1.42 to 1.40. The change for Wi-Fi took its idle time from 0.12 to 0.08.

## On fresh seeds

These are six seeds from 1,000,001, with a twelfth of the links in each, before these changes and at dfac8319.

| Simulated | Before: mean, p99 | After | Target |
|---|---|---|---|
| `caches-at-nodes`, 300 downloads | 1.115, 1.45 | 1.095, 1.15 | 1.22 |
| `hard-morning` with no faults of edges, 396 downloads | 1.238, 2.86 | 1.176, 1.86 | 1.9 |

The tuning seeds have heavier links and gave over 2, so `hard-morning`'s target is not shown to be met. On those, wired homes' p99 rose from 2.15 to about 2.5, as they now give way too.

Half of `caches-at-nodes` ran once on real processes, on four cores with none to spare. Its p99 was 1.32, and then 1.89 with the older program. The slowest homes' links were far from full, so the relay was probably short of CPU.

Of ten rows of the table on the reporting seeds, none was surely worse. `links/many-builds` went from a p99 of 2.27 to 1.85. `disks/12-on-2.4Gbit-relay` kept its mean, but its slowest eMMC went from 5.0 to 6.2, with twice the joins and leaves. That was not traced.

## Designs that gained nothing

These ran on those three links. A figure is the mean of each seed's two slowest, over 8 to 16 seeds. It is good to about 0.1, and the fluid bound has 1.37.

| Design | Before | After |
|---|---|---|
| A title weighs the root of its consoles' squared claims | 2.24 | 2.21 |
| That, and tickets and the split go by urgency, with unused shares passed on | 2.24 | 2.27 |
| That, and urgency forecasts from the present rate | 2.24 | 2.40 |
| Witnesses keep the quick beat whenever a link is short | 2.37 | 2.43 |
| A line counts as found only once two rises agree | 2.27 | 2.26 |
| Those two, and consoles treat a short link as a crowded one | 2.14 | 2.09 |

The last removed the worst seeds, but took the p99 of `links/many-builds` from 1.90 to 2.45, and cost short links up to half as many small packets again.

## The limit

`hard-morning`'s tail is now on links whose neighbours take 15 to 45%, and whose homes nearly all want different titles. Its fluid bound is 1.5, and the slowest are fast lines of every kind.

- A title with one member is relieved by that member, and a relay's flow backs off too. So the link drops little, and one went unread for 70 s. Its consoles took its queue for their own line's, or for another download.
- Such a console then reports a line that is far too slow, and the edge divides the link by that. One with 14 Mbit/s kept to 2.3.
- The fluid schedule starves slow lines at the peak, as they have minutes to make that up. Claims rise only once a console is late.

A first download has no way to tell the two queues apart, so the next design should let the edge read a link from queues alone. A remembered line avoids the second fault, and the lab's consoles have none.

## A starved lower-effort class

Consoles took it for a cap on multicast. Forbidding that test made things worse: they tried unicast as a route instead, which then brought 59% of the bytes where it had brought 29%.
The edge had never read the link. Consoles gave way to its queue of 1.5 s before it dropped much, and a calm link's witnesses tell only of loss.

Below such a class, a long queue is now told on the calm beat. Over eight seeds of `links/lower-effort`, the most unicast fell from 29% to 0.5%, the mean stretch from 2.66 to 2.20, and the worst from 14.7 to 7.0. Neighbours kept 99.8% or more.
