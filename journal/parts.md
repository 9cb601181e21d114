# Five parts, and when a link opens them

## The problem

Version 0.4 had two parts, of 85% and 15%. A console decoded nothing until 85% had come, so a SATA drive at 940 Mbit/s waited 243 s after its last packet, and a hard disk at 100 waited 2,031 s.
More parts overlap decoding with receiving, but neighbours on different parts share no packets. A model had shown fast disks up to four times slower for that on a crowded link.

Figures are from [the simulated table](../docs/internals/table.md) with seeds from 0, as median and p99. A lone console's row has two seeds, so those are its better and its worse run.
"Before" is f018c505. [Sweeps](sweeps.md) were built at the same time, and that entry has the real runs.

## The design

- Parts have 20, 28, 24, 18 and 10% of the generations. The disk is idle during the first, and the line while the last is decoded. No figures of other splits were kept.
- A console starts on the whole title's channel, and goes to parts only when the rest would arrive in 1.5 times what decoding takes. By arithmetic, NVMe at 300 Mbit/s then shares 85% of its packets.
- Layers are unchanged, and a console is on one channel at a time, so it still holds eight groups at most.
- The top-up's limit is a share of each part, so five cost no more than one. The hash list is still fetched once. A generation's surplus grew from 8 rows to 13, which costs 0.16% and makes a failed decode rare. Edge unicast in `lines/calm` fell from 0.042% to 0.018%.

## What each change gains

| Mbit/s, disk | Before | Parts and sweeps | And the overlapped read-back | And an earlier start for slow disks | Target |
|---|---|---|---|---|---|
| 100, hard disk | 1.61, 1.72 | 1.30, 1.37 | **1.39, 1.43** | 1.19, 1.30 | 1.2 |
| 100, eMMC | 1.53, 1.71 | 1.28, 1.31 | 1.18, 1.33 | 1.18, 1.33 | 1.3 |
| 300, SATA | 1.16, 1.22 | 1.16, 1.19 | 1.10, 1.12 | | 1.14 |
| 940, SATA | 1.67, 1.92 | 1.34, 1.48 | 1.20, 1.31 | | 1.35 |
| 940, NVMe | 1.17, 1.22 | 1.14, 1.15 | 1.09, 1.10 | | 1.2 |

The read-back's column also has the two mends of the planner below. One of them probably made the hard disk start on parts later, and 927 s of decoding were left at its end. A slow disk now starts at 3 times its decoding.
Drives are drawn from the seed, and the slower of each pair at 100 Mbit/s still misses. Its disk has about as much work as its line.

On fresh seeds, from 73101, the five rows gave 1.22, 1.37; 1.21, 1.35; 1.11, 1.11; 1.21, 1.29; and 1.10, 1.10. These are the worst on those seeds at 300 Mbit/s:

| Line | Hard disk | eMMC | SATA | NVMe |
|---|---|---|---|---|
| Wi-Fi | 1.54 | 1.84 | 1.17 | 1.12 |
| Wi-Fi and steps | 1.37 | 1.48 | 1.16 | 1.15 |
| The same, with a relay | 1.09 | 1.12 | 1.15 | 1.13 |

With 40 consoles on 1 Gbit/s and seed 73101, every class of disk was 2 to 4% faster than before at the median.

## When a link opens them

| Rule | 40 on 1 Gbit/s: NVMe | SATA | Hard disk | `links/deep-swing` | `links/cubic-neighbours` |
|---|---|---|---|---|---|
| Before: only with room for all parts at full rate | 1.15, 1.33 | 1.39, 2.05 | 5.77, 17.0 | 1.21, 3.50 | 1.41, 2.12 |
| They borrow the first channel's idle layers | **1.21**, 1.35 | 1.34, 2.00 | 3.07, 13.4 | **1.52, 4.81** | **1.54, 2.67** |
| **The first channel keeps room for all its layers, unless all members' lines fit** | 1.15, 1.33 | 1.34, 2.00 | 5.09, 16.0 | 1.23, 3.51 | 1.44, 2.16 |

Borrowing looked free, and was not. The next fast console to arrive takes the layers back, and a console that is sent from its fourth part to the first channel wastes 72% of that.
It does help hard disks, but no class of disk was to pay over 3%. With a relay, borrowing also cost SATA 15%, as slow disks kept going to the relay and back.
They now ask for one only while some part or sweep is open.

The chosen rule still has a price where a few consoles nearly fill a link. `links/three-consoles` went from 1.34, 3.27 to 1.39, 3.54, and with 12 on 2.4 Gbit/s, NVMe went from 1.17, 1.33 to 1.11, 1.51.
`links/four-groups` went from 1.14, 1.74 to 1.15, 2.90. All three were measured before the two mends of the planner below.

## A link that is short without warning

In `disks/12-on-a-deep-swing`, a link of 2.4 Gbit/s falls to as little as a fifth, and the map doesn't say so.

| Fallback | NVMe | SATA | Hard disk | Edge unicast |
|---|---|---|---|---|
| Before, with parts closed | 1.20, 1.80 | 1.41, 1.84 | 5.67, 15.9 | 0.1% |
| None | 1.35, 2.47 | 1.48, 2.56 | 2.05, 6.0 | **4.2%** |
| A console leaves parts and sweeps for 120 s after an overflow, unless it has half (09a94d87) | 1.22, 1.96 | 1.55, 2.19 | 3.14, 8.7 | **2.2%** |
| It leaves only parts (b20c0cf7) | 1.31, 2.08 | 1.52, 2.67 | 1.88, 5.2 | **2.0%** |
| **Edges estimate the link's room, and close what doesn't fit** | 1.13, 1.66 | 1.34, 1.72 | 3.00, 8.8 | 0.17% |

Consoles on different channels lower their ceilings separately. In a log, those on the first channel fell below the slowest line on sale, took that for a cap on multicast, and turned to unicast.
Only edges see every channel on a link, so consoles have no fallback of their own. The last row is of 7238fc29, which also has a new rate controller. There, each lone disk's row is within 0.03 of its figure here.

## What went wrong on the way

- **Consoles flapped between a part and the first channel** every second. A difference of one row between parts counted as waste to come, and a rounded product then made the part seem slower. A console now leaves the first channel for waste only once some generation is complete.
- **A gateway with four groups drops joins at each change,** which took `lines/four-groups` from 1.18 to 1.24 at worst. The planner now charges such a change 5 s more.
- **Stream IDs have two bits of the channel's index,** so ten channels could share one. Mixing the other bits in by XOR still collided, as each channel's random byte differs. The channel ID now carries them.
- **The first build changed every row ID, and offered ten channels to consoles of 0.4,** which accept three. The first four channels now keep their row IDs, and a hello says how many channels it can follow. A real `get` of 0.4 fetched a title of ten channels by multicast.

## What the pinned seeds showed

Ten channels changed the random draws of the simulation's seeds, and five of them then met faults that have nothing to do with parts.

| Seed | Fault | Mend |
|---|---|---|
| `recovery` 2657 | The one live edge of three got three probes in 7 s, through 30% loss | An unanswered search probes six times a second in the last 2.75 s. Seed 2126 passes too. It does nothing for bursts: the same 5 of 100 seeds of `deaths` fail, as in [bug 63](bugs/bug-63-loss-as-edges-die.md) |
| `recovery` 21170 | The breaker cut a console to a quarter, for what its own slow leaves crowded out | It allows for those |
| The same, later | A climb after a jam found two thirds of the line, and did not probe for 10 s | It probes after 2.8 s if the line seems slower than before |
| `recovery` 10 | A console that got its whole line took a short queue for a rival | It doesn't while the whole line arrives |
| `odd-console` 77 | A channel ran for 30.1 s after a console whose close was lost | A member that is dropped for silence keeps no channel going |

Seed 2231 of `recovery` failed once, at 89% of its line against 90, and passed after other changes to rate control were merged. Its cause, a slow climb out of `Capped`, was not mended.
