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
The third case, in which every link is crowded, had not ended when the run's 230 s were up. So the budget for feedback is checked only by its arithmetic.

## Homes without multicast, and parts

A part that had members never gave way, so parts kept 812 Mbit/s of an uplink of 850. Homes on unicast, relays and named repeaters now come before every sweep and part.

I first gave them 60% of what they asked, since a console asks for twice its rate. That left four homes on 96 of their 160 Mbit/s, because no console asks for more than the fastest line. They now get what they ask, up to half as much again as they are being sent.
A new part needs room for a fifth more than they ask, so no timer is needed to keep one from opening and closing by turns.

In the lab that took the p99 of homes without multicast only from 1.91 to 1.64, and raised that of the rest from 1.28 to 1.38. Their many joins and leaves suggest that parts opened again whenever those homes tried their channels, and so seemed to ask for nothing.

Commit b09cf131 kept their demand from parts for 10 s after they last made it. Four runs of the case then had p99s of 1.26 to 1.37, where its limit is 1.4, and homes without multicast had 1.11 to 1.16. But on one seed of `links/lower-effort` the neighbours kept 85%, where a test asks for 95, so it was taken out again. That probably only moved the seeds. On the one that failed, all eight homes took most of their bytes by unicast, and the log shows their controllers taking the starved class for a cap on multicast. Four other seeds had no unicast. That fault is still there, and is listed.
