# Upgrading from 0.6

**The question.** Each part of the upgrade had a script of its own. None took a whole provider through the changelog's steps in order, and none had a relay's disk, a gateway's store, a cache or a repeater of 0.6.

All runs used the real 0.6 and three edges in network namespaces, on three busy cores. They had no systemd, so the new units and the udev rule were not tried.

## The whole journey

`provider-of-0.6-follows-the-changelog.py` upgrades the operator's program, the relay and each edge, and puts one edge back on the way. Consoles of both versions download a file and a folder all the while, in a home with multicast and in one that needs the relay.

With eight consoles and titles of 13 MB, all 199 downloads had the right bytes, and none failed. A ban held at each step. The script keeps four consoles and half that size, to be quicker.

| What 0.6 had stored | What 0.7 fetched |
|---|---|
| 7.4 MB of a file of 12.6 | 5.2 MB |
| Most of a first install of 13.6 MB | 8.4 MB |
| Most of an update of 12.6 MB | 5.9 MB |
| A relay's titles, and a gateway's whole title | Nothing |
| About 27 MB of a gateway's title of 63, when it was killed (a separate run) | 42 MB |

Afterwards 0.6 updated a folder that 0.7 had installed, and the other way round.

## The other machines, and steps out of order

One run had a repeater, an nginx cache and a studio, and left the relay at 0.6 until the format had risen. At each of six stages, consoles of both versions got the right bytes through the repeater, the cache and the relay, as those machines' counters showed. The cache worked with its old config in front of the new relay, and after the new lines and a reload.

Another had one edge, and published a file of 1.15 GB in long runs. A `get`, a gateway and a relay of 0.6 each took it whole. The relay did so by unicast, and then served it to a console of 0.7.

## What was wrong

No program needed a change. The changelog lacked these, and now has them:

- Studios can't upload from the moment that their own program is upgraded, which is step 1. It read as if that began with the edges.
- A relay that stays at 0.6 keeps `status --wait` from succeeding once a studio has published. It says only that it waits for the relay to fetch that title.
- A console of 0.6 that the map refuses as an outsider says "the edge gave a reason that this version does not know", and keeps trying. It is the one case found in which such a console neither finishes nor learns why. Only a new setting of the map brings it about.
- It did not say which parts of a cache's config have changed, or how to see that the format has risen.

`network show` of 0.6 fails on a map with that setting, and says that its version is the cause.
