# Writing each byte once on a slow disk

## The problem

A coded row that can't be solved in memory is written, read, and written again as a block. A hard disk therefore had a stretch of 3.9 at 300 Mbit/s, and 12 at 940.
The plan was to give such consoles plain blocks, from a relay or from multicast *lanes* with light parity. Figures are as in [the entry on parts](parts.md).

## Options

| Option | Outcome |
|---|---|
| **Blocks from a relay** | Built. It is the fastest, but needs a relay and unicast room on the link |
| Plain lanes, with 1% of parity | **Not built as such.** A model gave a hard disk 1.26 on a clean line and 1.81 on Wi-Fi. A stand-in is measured below |
| **Sweeps** | Built. All layers of a coded channel dwell on one generation, which a console decodes from memory |

A sweep needs no new packet, storage or rate control, and is still a pure function of the packet number. Each console chooses its own parity, by the layers that it joins.
Unlike a lane, it costs the decoder's CPU. An earlier model had rejected dwelling, since it wastes up to 62% of a fast disk's changing line. That no longer matters when only slow disks take it.

A console takes a relay only if the relay has the whole title and is not busy, and its ticket's rate beats the channels by a tenth. It leaves its channel only once the relay has accepted it.
If the relay fails, it goes back to channels, so no edge sends it the download.

## Results at 48 GB (24 with a relay)

| Mbit/s, disk | Before | Sweeps or a relay | And the overlapped read-back | Target |
|---|---|---|---|---|
| 300, hard disk | 3.85, 4.30 | 1.84, 1.88 | 1.43, 1.50 | 1.55 |
| 300, eMMC | 3.32, 4.08 | 1.85, 1.91 | 1.51, 1.71 | 1.9 |
| 940, hard disk | 12.2, 13.6 | 5.58, 5.89 | 4.52, 4.53 | |
| 300, hard disk, relay | 3.08, 3.54 | 1.36, 1.47 | 1.05, 1.06 | 1.15 |
| 300, eMMC, relay | 2.87, 3.71 | 1.40, 1.52 | 1.06, **1.42** | 1.35 |
| 940, hard disk, relay | 10.2, 11.6 | 2.03, 2.80 | 1.98, **2.73** | 2.6 |

The two misses are at their drives' limits: one write and one read take those drives 1.41 and 2.65.

## Against light parity

The stand-in for lanes (f4264a2c) is a sweep at the rate of two lanes of 125 Mbit/s, of which a console takes 2% more than it needs. That flatters lanes, since its parity covers a whole generation and not one span.
A scaled run stretches a dwell, and so hides short losses. These lone hard disks at 300 Mbit/s therefore have `scale=1`, or 2 for the last.

| Line | GB | Before | Light parity | Sweep |
|---|---|---|---|---|
| `calm` | 2.4 | | 1.39, 1.51 | 1.53, 1.58 |
| `dips` | 9.6 | 2.85, 3.14 | 1.41, 1.60 | 1.73, 1.74 |
| `wifi` | 2.4 | | **2.30, 2.88** | 1.50, 1.54 |
| `quick-steps` | 2.4 | 2.35, 2.44 | 2.19, 2.25 | 2.06, 2.15 |
| `steps+wifi` | 9.6 | 2.45, 2.67 | 1.92, 2.09 | 1.76, 1.79 |

With 12 consoles on Wi-Fi and 2.4 Gbit/s, at `scale=80`, the two are alike: hard disks get 1.34, 4.90 against 1.35, 4.93, and NVMe 1.13, 1.21 against 1.12, 1.17.
Light parity gains up to a fifth on a clean line, and loses half or more on Wi-Fi, which most homes have. So sweeps stay.

## Real processes

These are single runs of `get` in `tidecast-bench`, with 2.4 GB, one core and a busy machine.

| Mbit/s, disk | Stretch | Written | Memory, MiB |
|---|---|---|---|
| 300, hard disk | 1.48 | 1.07 | **139** |
| 300, eMMC | **1.91** | 1.21 | **151** |
| 940, SATA | **1.39** | 2.02 | 119 |
| 940, NVMe | 1.18 | 2.02 | 116 |

These have 1.2 GB, and took turns with 0.4 on a machine with more work than cores. At 100 Mbit/s, the edge and the disk's model shared the console's core.

| Mbit/s, disk | 0.4 | Now |
|---|---|---|
| 100, hard disk | 1.88 | **1.22** |
| 100, eMMC | 1.70 | **1.49** |
| 300, hard disk, 1% loss | 3.35, 3.28, 3.20 | 1.21, 1.62, 1.65 |
| 300, hard disk, a line that steps | 2.94 | 2.22 |

**The run of 1.21 is no gain.** It took 38 MiB and received 1.05 titles, so it must have come by unicast from the edge. It kept no log. No rule for slow disks does that, so I suspect
the choice of a route after a lossy first climb. That choice has changed since, and the row was not run again.

## What was left

[The entry on paces](paces-of-sweeps.md) takes up the pace, the crowded link, the disk's costs and the lab.

- **A member that has only a key pass stops at the end of its part,** which is a known issue. Its request should be able to name another channel, and it should not leave the first channel while no edge answers.
- **One pace suits only lines near 300 Mbit/s.** A hard disk at 940 gets 4.5, where its drive allows 1.9 to 2.7. A real one needs 1.45 to 1.6 s for a generation, and a dwell is 1.9 s. Sweeps of two or three paces would close much of that, but each takes room on a link.
- **On a link of 1 Gbit/s with 40 consoles, sweeps stay closed,** so slow disks keep a p99 of 14 to 16. One sweep there would take a third of the link from the fastest consoles. That trade would probably lower the crowd's p99 a lot.
- The disk's costs in `policy/disk.rs` are fixed multiples of one timed write. They should be measured during the download.
- A title of 1 GB or less has neither parts nor sweeps. Nor has a provider whose fastest line is 150 Mbit/s or less. A limit of 20 was tried, and made a crowd of 100 Mbit/s lines cost a link ten times as much, though only its slow disks gain.
- The lab's consoles tell the client no disk speed, so they take neither sweeps nor a relay by choice. A summary console's count of whole rounds would be wrong on a sweep.
- In rows with a relay, `control_packets` seems to count acknowledgements to the relay.
