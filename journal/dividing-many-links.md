# Dividing 100,000 links

## The problem

Dividing links took 84% of the heartbeats' thread at 16,000 full links. An edge told every other of 5,000 links a second at most, and they forgot after 3.5 s, so at 30,000 links each saw two thirds of a link's crowd.

## What was built

- **A worker.** Reviews have a thread of their own. The heartbeats' thread only queues what it hears. The simulation runs the same worker in line.
- **Only links in use.** A flag for each link says whether it has anything to review, so an edge passes over the fifteen sixteenths that are other edges'.
- **Kept choices.** An edge reviews 8,000 busy links a second, and chooses afresh for 1,500. The rest keep their layers if those fit, and their room and titles are the same. With few links nothing is kept.
- **Telling only those who need it.** An edge tells all the others when it first has consoles below a link. After that it tells those that have answered, and the link's first home. Each word says when the next is due, so none is forgotten early. No edge is sent over 500 items at once, as a connection's buffer of 64 kB drops its oldest datagrams, which may be heartbeats.
- **Cheaper choices.** A set of layers that is worth no more than a cheaper one is dropped before the search, and a set's rate comes from two small tables.

## Figures

The example `link_scale` plays one edge of 16, with 100,000 links of 50 consoles and five titles. It has no QUIC, and the other edges echo what it says, so it leaves out their words on links that it does not share.

These are single runs of a release build on a core of its own. The target is one core for the worker, with no heartbeat 50 ms late.

| Consoles | The worker | The heartbeats' thread, and its longest run | Sessions | To each other edge |
|---|---|---|---|---|
| At their home edges | 0.39 cores | 0.07, 12 ms | 0.73 | 392 kB/s |
| On three edges each | 0.80 | 0.02, 8 ms | 0.68 | 282 kB/s |

Before the cheaper choices, a debug build on a busy machine gave the worker 0.69 and 1.10.

The second case also drew 14,000 samples and 28,000 statuses a second, though its links have the map's rate. Either the edges opened more than fits or the echo misled them, which was not traced.

## Links that rest

The first large runs showed what that example had missed. With only 12,500 links, the worker took 0.3 to 0.95 cores of an edge, and links were 13% of a shard's profile. The profiles had four causes.

| Cause | Mend |
|---|---|
| Every 80 ms the worker locked every link that had a console, or that it had heard of | A table of 8 bytes a link says when each next needs a look |
| A link over half full was divided up to five times a second, though nothing had changed | A link *rests* until a console wants or holds other layers, or its demand for unicast changes. An edge reviews 1,000 resting links a second |
| A title's counts took 1.4 kB on each link, and its histograms were trees | They are short sorted lists |
| Each report locked its link for a guess that it seldom used. A relay's rate differs in every report, so each of those recounted the console up to the root | The guess is made only when it is used, and a rate is recounted when it is off by a 32nd |

I first meant to skip a division only if *nothing* had changed. But 50 consoles' reports change something several times a second, so the small changes had to be told from the rest.
A small map rests for less than its usual interval, and four rows of the simulation's table came out the same to the last digit.

These are single runs of `link_scale` in the dev profile, in the threads' own CPU time on a busy machine. The mends were not measured apart.

| 100,000 links | The worker, before | After | The heartbeats' thread, and its longest run |
|---|---|---|---|
| Calm, with consoles at home | 0.53 cores | 0.20 | 0.11, 18 ms |
| Calm, with every link on every edge | 2.00 | 0.35 | 0.09, 17 ms |
| All crowded | Not run | 0.64 | 0.15, 19 ms |

The calm case still tells and hears of its 2,000 regions, which all the edges share.
In the lab, on six edges with all 100,000 links, the worker then took 0.1 to 0.2 cores, and 0.5 at the loss of a site.

**What an edge hears grew with the fleet.** Each other edge could send it 6,000 items a second, which is 426,000 among 72. Past 17 edges those rates now shrink, so that the sum stays at 96,000. That comes from reading the code, and its gain was not measured.

**Feedback with every link crowded** was 2,900 samples and 10,200 statuses a second, or 26,000 packets with their acknowledgements. Over the calm case that cost 0.44 cores in the worker, 0.04 in the heartbeats' thread and 0.17 in the sessions.
The example has no QUIC. At an estimated 60 µs for each exchange, that adds 0.8, so the whole is about 1.5 cores where the limit is 2.

## Homes without multicast, and parts

A part that had members never gave way, so parts kept 812 Mbit/s of an uplink of 850. Homes on unicast, relays and named repeaters now come before every sweep and part.

I first gave them 60% of what they asked, since a console asks for twice its rate. That left four homes on 96 of their 160 Mbit/s, because no console asks for more than the fastest line. They now get what they ask, up to half as much again as they are being sent.
A new part needs room for a fifth more than they ask, so no timer is needed to keep one from opening and closing by turns.

In the lab that took the p99 of homes without multicast only from 1.91 to 1.64, and raised that of the rest from 1.28 to 1.38. Their many joins and leaves suggest that parts opened again whenever those homes tried their channels, and so seemed to ask for nothing.

Commit b09cf131 kept their demand from parts for 10 s after they last made it. Four runs of the case then had p99s of 1.26 to 1.37, where its limit is 1.4, and homes without multicast had 1.11 to 1.16. But on one seed of `links/lower-effort` the neighbours kept 85%, where a test asks for 95, so it was taken out again. That probably only moved the seeds. On the one that failed, all eight homes took most of their bytes by unicast, and the log shows their controllers taking the starved class for a cap on multicast. Four other seeds had no unicast. That fault has [since been mended](unicast-on-access-links.md#a-starved-lower-effort-class).

The hold is back, with a test of its own. The lab's case was not run again.
