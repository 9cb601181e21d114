# The table before any work on speed

This is [the table](../docs/internals/table.md) at commit eb1f8a04, with seeds from 0. Rate control and storage are still those of 0.4.
Its runs took 18 minutes in all, spread over three cores of a busy AMD EPYC. A run of ca61f17f gave the same mean stretch in 62 of the 65 rows, and within 0.1% in the three in which a sender is killed.

**The p99 is 1.586 times the best possible,** as a geometric mean over the rows: 1.121 for lines, 1.699 for homes, 2.319 for disks and 1.653 for links.

| Row | Downloads | Stretch: median, p99 | Best possible | Slowest, s | Titles carried | Unicast % | Links drop % | Changes a minute | Longest wait, s | Also |
|---|---|---|---|---|---|---|---|---|---|---|
| lines/calm | 4 | 1.08, 1.10 | 1.06, 1.06 | 1476 | 1.06 | 0.04 | 0.0 | 4 | 0 | |
| lines/steps | 4 | 1.06, 1.21 | 1.04, 1.16 | 2657 | 1.07 | 0.06 | 0.0 | 28 | 0 | |
| lines/wander | 4 | 1.09, 1.15 | 1.06, 1.09 | 2242 | 1.07 | 0.07 | 0.0 | 53 | 0 | |
| lines/dips | 4 | 1.10, 1.13 | 1.06, 1.06 | 1559 | 1.07 | 0.04 | 0.0 | 17 | 3 | |
| lines/pauses | 4 | 2.44, 4.11 | 2.41, 4.02 | 1273 | 1.07 | 0.03 | 0.0 | 7 | 0 | |
| lines/killed-sender | 4 | 1.10, 1.15 | 1.06, 1.06 | 745 | 1.06 | 0.03 | 0.0 | 12 | 0 | |
| lines/lossy | 4 | 1.20, 1.29 | 1.15, 1.15 | 817 | 1.08 | 0.04 | 0.0 | 12 | 0 | |
| lines/loss-in-spells | 4 | 1.13, 1.19 | 1.08, 1.09 | 1291 | 1.07 | 0.04 | 0.0 | 17 | 0 | |
| lines/policed | 4 | 1.11, 1.15 | 1.05, 1.06 | 1257 | 1.07 | 0.35 | 0.0 | 17 | 0 | |
| lines/shallow | 4 | 1.08, 1.15 | 1.05, 1.06 | 1261 | 1.07 | 0.05 | 0.0 | 19 | 0 | |
| lines/bloated | 4 | 1.09, 1.15 | 1.05, 1.06 | 1257 | 1.07 | 0.04 | 0.0 | 17 | 3 | |
| lines/slow | 4 | 1.08, 1.11 | 1.05, 1.07 | 1413 | 1.07 | 1.77 | 0.0 | 26 | 0 | |
| lines/four-groups | 4 | 1.11, 1.18 | 1.06, 1.06 | 1493 | 1.07 | 0.05 | 0.0 | 5 | 2 | |
| lines/four-groups-steps | 4 | 1.10, 1.29 | 1.04, 1.16 | 2783 | 1.09 | 0.06 | 0.0 | 16 | 2 | |
| lines/few-entries | 4 | 1.09, 1.19 | 1.05, 1.06 | 1256 | 1.07 | 0.03 | 0.0 | 28 | 0 | |
| lines/lossy-igmp | 4 | 1.08, 1.15 | 1.05, 1.06 | 1256 | 1.07 | 0.04 | 0.0 | 17 | 0 | |
| lines/no-multicast | 4 | 1.07, 1.17 | 1.06, 1.06 | 130 | 1.04 | 104.34 | 0.0 | 28 | 0 | |
| lines/100MB-at-1Gbit | 6 | 2.05, 2.33 | 1.06, 1.06 | 1.86 | 1.25 | 0.06 | 0.0 | 532 | 0 | |
| homes/plain-air | 6 | 8.45, 15.03 | 1.06, 1.07 | 512 | 1.10 | 43.09 | 0.0 | 16 | 14 | game_late_percent 62.9, game_lost_percent 0.30, game_p50_ms 12, game_worst_ms 10000, refusals 15 |
| homes/fair-air | 6 | 2.38, 14.12 | 1.06, 1.07 | 323 | 1.08 | 66.09 | 0.0 | 15 | 6 | game_late_percent 33.1, game_lost_percent 0.05, game_p50_ms 3, game_worst_ms 227, refusals 2 |
| homes/converting-air | 6 | 1.16, 1.52 | 1.06, 1.07 | 56.5 | 1.09 | 0.11 | 0.0 | 69 | 0 | game_late_percent 8.41, game_lost_percent 0.61, game_p50_ms 4, game_worst_ms 422 |
| homes/air-by-unicast | 6 | 1.30, 2.34 | 1.06, 1.07 | 70.6 | 1.04 | 104.33 | 0.0 | 0 | 0 | game_late_percent 0, game_lost_percent 0.04, game_p50_ms 2, game_worst_ms 53 |
| homes/codel | 4 | 1.09, 1.10 | 1.06, 1.06 | 114 | 1.07 | 0.05 | 0.0 | 19 | 0 | |
| homes/fq | 4 | 2.28, 7.03 | 1.06, 1.06 | 312 | 3.55 | 2.55 | 0.0 | 8 | 0 | |
| homes/fq-codel | 4 | 1.30, 1.31 | 1.06, 1.06 | 137 | 1.26 | 1.52 | 0.0 | 25 | 0 | |
| homes/fq-codel-slow-leave | 4 | 1.32, 1.70 | 1.06, 1.06 | 177 | 1.35 | 0.62 | 0.0 | 27 | 0 | |
| homes/fq-codel-cubic | 4 | 2.37, 2.85 | 2.12, 2.12 | 191 | 1.51 | 14.02 | 0.0 | 34 | 0 | rival_percent 29.1 |
| homes/uneven-paths | 4 | 1.63, 2.56 | 1.06, 1.06 | 235 | 1.73 | 0.32 | 0.0 | 48 | 0 | |
| homes/game | 4 | 1.08, 1.09 | 1.06, 1.06 | 169 | 1.07 | 0.07 | 0.0 | 17 | 0 | game_late_percent 5.04, game_lost_percent 0.03, game_p50_ms 0, game_worst_ms 499 |
| homes/game-slow-leave | 4 | 1.11, 1.17 | 1.06, 1.06 | 173 | 1.09 | 0.11 | 0.0 | 12 | 1 | game_late_percent 14.4, game_lost_percent 0.12, game_p50_ms 0, game_worst_ms 502 |
| homes/cloud-game | 4 | 1.29, 1.65 | 1.26, 1.63 | 147 | 1.07 | 0.09 | 0.0 | 22 | 0 | game_late_percent 2.68, game_lost_percent 0.18, game_p50_ms 0, game_worst_ms 104 |
| homes/video | 6 | 1.47, 2.11 | 1.14, 1.63 | 189 | 1.07 | 0.09 | 0.0 | 56 | 0 | video_lost_percent 0.58, video_quality_percent 97.3, video_segment_s 12.7, video_stalled_s 0 |
| homes/cubic | 4 | 1.15, 1.60 | 1.06, 1.53 | 1096 | 1.07 | 0.04 | 0.0 | 9 | 0 | rival_percent 50.3 |
| homes/bbr | 4 | 1.15, 1.56 | 1.06, 1.53 | 1069 | 1.07 | 0.04 | 0.0 | 14 | 0 | rival_percent 48.5 |
| homes/cubic-stays | 4 | 2.15, 2.40 | 2.12, 2.12 | 168 | 1.07 | 0.04 | 0.0 | 8 | 0 | rival_percent 50.0 |
| homes/bbr-stays | 4 | 2.08, 2.41 | 2.12, 2.12 | 162 | 1.07 | 0.04 | 0.0 | 14 | 0 | rival_percent 47.7 |
| homes/second-console | 8 | 1.33, 2.29 | 1.06, 1.06 | 229 | 0.84 | 0.02 | 0.0 | 48 | 0 | |
| homes/second-title | 8 | 1.69, 2.13 | 1.72, 2.02 | 346 | 1.07 | 0.12 | 0.0 | 81 | 7 | refusals 4 |
| homes/stopped | 4 | 1.09, 1.67 | 1.06, 1.69 | 1072 | 1.36 | 0.05 | 0.0 | 4 | 0 | refusals 2, unheard_s 396 |
| homes/asleep | 4 | 1.09, 1.68 | 1.06, 1.69 | 1072 | 1.20 | 0.06 | 0.0 | 4 | 0 | refusals 2, unheard_s 196 |
| disks/hard-disk-100 | 2 | 1.75, 1.86 | 1.06, 1.06 | 7146 | 1.07 | 0.05 | 0.0 | 2 | 0 | last_wait_s 2575, written 2.04 |
| disks/emmc-100 | 2 | 1.55, 1.73 | 1.06, 1.06 | 6630 | 1.07 | 0.05 | 0.0 | 2 | 0 | last_wait_s 1797, written 2.06 |
| disks/hard-disk-300 | 2 | 4.23, 4.73 | 1.06, 1.06 | 6049 | 1.21 | 0.07 | 0.0 | 98 | 3 | last_wait_s 2967, written 2.06 |
| disks/emmc-300 | 2 | 3.36, 4.13 | 1.06, 1.41 | 5291 | 1.19 | 0.05 | 0.0 | 165 | 2 | last_wait_s 2182, written 2.04 |
| disks/sata-300 | 2 | 1.16, 1.22 | 1.06, 1.06 | 1563 | 1.07 | 0.03 | 0.0 | 3 | 0 | last_wait_s 111, written 2.08 |
| disks/hard-disk-940 | 2 | 13.40, 14.77 | 1.93, 2.65 | 6036 | 1.27 | 0.06 | 0.0 | 175 | 3 | last_wait_s 2900, written 2.05 |
| disks/sata-940 | 2 | 1.66, 1.91 | 1.06, 1.06 | 782 | 1.07 | 0.03 | 0.0 | 6 | 0 | last_wait_s 242, written 2.05 |
| disks/nvme-940 | 2 | 1.16, 1.22 | 1.06, 1.06 | 497 | 1.07 | 0.03 | 0.0 | 8 | 0 | last_wait_s 37.5, written 2.05 |
| disks/hard-disk-unicast | 2 | 1.39, 1.50 | 1.06, 1.06 | 479 | 1.07 | 107.12 | 0.0 | 0 | 0 | last_wait_s 99.5, written 1.01 |
| disks/changing-lines | 8 | 1.30, 4.15 | 1.09, 1.12 | 6629 | 1.12 | 0.08 | 0.0 | 37 | 3 | emmc_p50 2.47, hard-disk_p50 3.37, last_wait_s 194, nvme_p50 1.11, sata_p50 1.17, written 2.08 |
| disks/40-on-1Gbit | 80 | 1.87, 17.45 | 1.06, 4.34 | 7717 | 1.18 | 0.10 | 0.0 | 5 | 7 | emmc_p50 4.23, hard-disk_p50 5.92, last_wait_s 469, nvme_p50 1.16, sata_p50 1.36, written 2.10 |
| links/crowded-nodes | 360 | 2.04, 4.78 | 1.13, 2.14 | 371 | 1.16 | 0.37 | 10.0 | 49 | 37 | refusals 2806 |
| links/crowded-lower-effort | 180 | 1.79, 3.89 | 1.11, 1.84 | 306 | 1.16 | 0.22 | 9.7 | 48 | 16 | refusals 169 |
| links/many-builds | 380 | 1.10, 3.32 | 1.07, 1.32 | 266 | 1.07 | 0.03 | 0.0 | 26 | 1 | |
| links/collapse | 240 | 2.11, 2.90 | 1.53, 1.98 | 152 | 1.22 | 0.22 | 3.5 | 49 | 43 | refusals 3671 |
| links/changing-morning | 80 | 1.09, 1.22 | 1.06, 1.10 | 245 | 1.07 | 0.03 | 0.0 | 27 | 2 | |
| links/shared-homes | 90 | 2.10, 2.25 | 2.12, 2.12 | 145 | 1.07 | 0.03 | 0.0 | 14 | 1 | rival_percent 40.8 |
| links/60-on-a-swing | 120 | 1.15, 1.99 | 1.06, 1.44 | 4073 | 1.07 | 0.06 | 1.6 | 26 | 14 | worst_of_link 1.59 |
| links/deep-swing | 40 | 1.18, 3.49 | 1.06, 2.19 | 953 | 1.07 | 0.05 | 8.8 | 27 | 5 | worst_of_link 1.73 |
| links/four-groups | 40 | 1.14, 1.71 | 1.06, 1.23 | 938 | 1.10 | 0.04 | 1.1 | 12 | 1 | worst_of_link 1.50 |
| links/cubic-neighbours | 24 | 1.37, 2.12 | 1.06, 1.26 | 577 | 1.07 | 0.03 | 0.1 | 30 | 1 | neighbours_keep 1.19 |
| links/bbr-neighbours | 24 | 1.32, 3.13 | 1.06, 2.18 | 558 | 1.07 | 0.03 | 1.4 | 39 | 0 | neighbours_keep 0.87 |
| links/video-neighbours | 24 | 1.62, 2.21 | 1.06, 1.98 | 631 | 1.07 | 0.04 | 2.1 | 28 | 1 | neighbours_keep 0.95 |
| links/one-among-neighbours | 4 | 1.87, 2.32 | 1.67, 2.41 | 223 | 1.07 | 0.03 | 0.7 | 35 | 0 | neighbours_keep 0.87 |
| links/lower-effort | 24 | 3.21, 15.75 | 1.06, 2.27 | 1040 | 1.15 | 55.75 | 5.7 | 69 | 16 | neighbours_keep 0.69, refusals 323 |

## What was new in it

- **Plain Wi-Fi can break the promise of no silence.** On seed 3, multicast at 1 Mbit/s fills the access point's one queue, and the console has no block and no refusal for over 10 s.
- **Unicast on Wi-Fi is slow too:** 1.14 to 2.34, where steady air gives 1.07. I guess that batching and jitter on a short round trip hold its window down, but did not check.
  So leaving channels is not enough there.
- **Neighbours don't always keep their share.** On the worst seeds, BBR downloads got 87% of what they get beside TCP, and videos 95%. In the lab's `neighbours`, videos got 81%.
- **A lower-effort class can be worse for everyone.** Where neighbours fill the link, over half of the bytes come by unicast, which is in the ordinary class. The neighbours then keep 69% of what they get alone.
- **A second console on the same title** takes up to 2.29, though the two could share every packet.

## What it can't judge

- It has no relays, so the rows that send a slow disk to one need the lab or real processes.
- It charges no CPU for receiving, and `100MB-at-1Gbit` has no disk and no start of a process.
- A lone console's row has two to six downloads, so its p99 is its worst. Use `--times` before trusting a small change in one row.
- The map can't yet say that a link has a lower-effort class. Once it can, the simulation's `Scenario::network_map` and the lab's `fabric/map.rs` must pass that on.
