# Measuring 0.7 against 0.6, 0.1 and the rival

**Problem.** The manual's mornings, Wi-Fi, relays and repeaters were of older code, and no folder had been timed on Wi-Fi, eMMC or a troubled line.

## Method

There were four sittings, each with release builds on a fresh EPYC machine of 32 cores. 0.6 is 23c5c306, and 0.1 is 400fe04. Cells are in the order of the runs, and mornings had the seeds 90701 to 90703.

| Sitting | 0.7 | Work | The hypervisor kept cores waiting |
|---|---|---|---|
| A | 850357f0 | Three rounds of files against 0.1, relays, repeaters and publishing | 1, 1 and 342 s |
| B | a9bef8b2 | Homes, in four benches side by side | 256 s |
| C | afe6b935 | Mornings, and some homes again | 41 and 40 s |
| D | b251c96d | Two mornings and their rivals, once, side by side | 8 s |

Calm links' samples (66491fc3) and the orphans' retries (044d4cd0) are in D alone.
Homes took turns under `tidecast-bench --runs 3 --tidecast OLD --tidecast NEW ROW...`. 0.1 was behind a wrapper that ignores `network set`. Mornings were `tidecast lab run SCENARIO --seed N`, with `--unicast-only` for the rival. They overlapped with staggered starts, so **they did not strictly take turns.**

## What went wrong

- **I overloaded the mornings.** I guessed 3 cores at a morning's peak and 5 for the rival's, against their files' 4 and 8. The first batch kept 27 to 32 of 32 cores busy, and the second all of its 19. Both should be taken as starved, though the lab called only two runs void. Four of the second broke the promise that members have the next key at its switch, two each of 0.6 and 0.7, and a void run of 0.1 did too.
- **I overloaded B's lines of 100 Mbit/s,** with `--per-core 4` and one core for both edges and nginx. C repeats them with a core each, but without 0.6.
- B's fast rows had two cores for two edges and nginx, and some runs show it. C gave the edges three of their own for folders, beside the overloaded mornings.
- Time ran out for the real game's third run, for 2,500 Mbit/s, 940 to a hard disk, 48 GB, the libraries, the gateway, `changing-morning`, `crowded-nodes`, `many-builds` and `hard-morning`'s rival. Their old figures left the manual.
- `send_speed` sent nothing with one title, which 527fe74e mends. The relay's runs by QUIC at 1 Gbit/s, and by HTTPS in 256 MiB, hit my time limits, where nginx had 6.6, 6.1 and 5.2 Gbit/s a core in 256 MiB. `measure` takes no single files, so two of five patches were left out.

## Mornings

Only D had room: its four runs kept at most 28 of 32 cores busy. All 640 consoles completed in each, and no promise broke. The seed was 90701, and there was no time for 0.6 or for more seeds.

| In D: median, p99, worst | 0.7 | The rival | Target for the p99 |
|---|---|---|---|
| `caches-at-region` | 1.103, 1.177, 1.189 | 2.728, 11.006, 12.949 | 1.20 |
| `caches-at-nodes` | 1.095, 1.202, 1.347 | 1.062, 1.436, 1.789 | 1.22 |

The rival's 1.44 is far better than its 2.18 to 2.33 in C, and the 2.44 that the target was set beside. D differs from C in both load and code, so it does not show how much each gave.

The rest are C's starved runs. A cell is the median and the p99 of stretch. A star marks the second batch, and "key" a broken promise. Every console completed, but for three in each `hard-morning`, which bans some.

| Scenario | 0.7 | 0.6 | The rival |
|---|---|---|---|
| `caches-at-region` | 1.13, 1.27; 1.37, 2.22\* key; 1.25, 1.62\* | 1.11, 1.43; 1.34, 2.75\* key; 1.11, 1.45 | 3.16, 14.95\*; 3.19, 12.77\*; 2.80, 11.64 |
| `caches-at-nodes` | 1.19, 1.77\*; 1.46, 3.12\* key; 1.58, 3.94\* | 1.11, 2.25; 1.37, 4.63\* key; 1.25, 2.71\* | 1.27, 2.24; 1.30, 2.33; 1.23, 2.18 |
| `hard-morning` | 1.31, 2.42; 1.39, 2.98 void; 1.43, 2.75 | 1.25, 3.28 | |

Homes behind a router's repeater took 0.0 to 0.6% by unicast, against 14 to 29% in 0.6. In `caches-at-region` the access nodes' links carried 1.3 to 1.5 GB, against 4.7 to 6.9, and 34 for the rival. A console waited up to 30 to 36 s in `hard-morning`, and 35 s in 0.6.

| `failover` | Median, p99 | Delivered over the backbone's bytes | Longest silence, s |
|---|---|---|---|
| 0.7 in A | 1.10, 1.13; 1.10, 1.12; 1.11, 1.13 | 171; 137; 196 | 1.2; 1.1; 1.3 |
| 0.7 in C | 1.14, 1.21\*; 1.11, 1.15\*; 1.10, 1.13 | 146; 213; 154 | 1.3; 1.4; 1.2 |
| 0.1 in C | 1.59, 1.80\* void; 1.11, 1.14; 1.11, 1.13\* | 17; 31; 30 | 6.2; 3.2; 2.7 |

## Homes

Cells are stretches, but for updates. The last two columns are 0.6's and then 0.7's.

| Row, sitting | 0.6 | 0.7 | The rival | CPU s/GB | MiB |
|---|---|---|---|---|---|
| `packs-940-nvme`, C | 1.95, 2.03, 2.18 | 1.42, 1.40, 1.39 | 1.44, 1.52, 1.35 | 7.5 to 8.2; 5.9 to 6.3 | 111 to 138; 125 to 134 |
| The same, B | 4.87, 2.05, 1.90 | 1.95, 1.65, 1.46 | 1.33, 1.51, 1.29 | 6.4 to 7.2; 4.9 to 5.3 | 110 to 111; 117 to 120 |
| `packs-940-sata`, C | 2.64, 2.73, 2.53 | 1.76, 1.68, 1.64 | 1.63, 1.54, 1.49 | 7.6 to 7.9; 6.0 to 6.3 | 113 to 135; 122 to 146 |
| The same, B | 2.85, 3.29, 2.55 | 1.75, 1.72, 1.62 | 1.50, 1.70, 1.52 | 6.2 to 7.4; 5.0 to 5.4 | 115 to 120; 117 to 118 |
| `packs-300-hard-disk`, B | 3.44, 3.14, 3.48 | 1.79, 1.70, 1.80 | 1.53, 1.53, 1.56 | 7.7 to 9.3; 5.8 to 6.6 | 146 to 152; 132 to 141 |
| `packs-300-emmc`, B | 4.06, 3.87, 3.98 | 1.76, 1.90, 1.83 | 1.71, 1.70, 1.72 | 8.1 to 8.2; 5.8 to 6.0 | 158 to 167; 122 to 139 |
| `packs-100-wifi-converting`, C | | 1.14, 1.14, 1.14 | 1.11, 1.11, 1.10 | | |
| The same, overloaded | 2.14, 1.69, 1.51 | 1.46, 1.32, 1.43 | 1.35, 1.14, 1.13 | | |
| `packs-100-wifi-basic`, C | | 1.10, 1.11, 1.10 | 1.11, 1.11, 1.10 | | |
| The same, overloaded | 2.31, 3.89, 2.41 | **5.78, 4.02, 2.54** | 1.20, 1.16, 1.16 | | |
| `packs-100-lossy`, C | | 1.17, 1.16, 1.18 | 1.12, 1.12, 1.12 | | |
| The same, overloaded | 1.74, 2.31, 1.63 | 1.54, 1.75, 1.55 | 1.30, 1.31, 1.21 | | |
| `packs-100-changing`, C | | 1.45, 1.26, 1.26 | 1.08, 1.08, 1.09 | | |
| The same, overloaded | 1.92, 2.15, 1.89 | 1.70, 1.72, 1.44 | 1.16, 1.13, 1.12 | | |
| `packs-100-beside-download`, overloaded | 3.31, 3.17, 2.56 | 2.21, 2.74, 2.33 | 2.24, 2.36, 2.25 | | |
| `mirror/packs-940-nvme`, B | | 1.14, 1.15, 1.13 | 1.25, 1.26, 1.24 | | |
| `debian-940-nvme`, B | 3.14, 2.51, 2.29 | 1.99, 1.48 | 1.89, 1.80 | 7.1 to 9.6; 5.9 to 6.4 | 128 to 136; 134 to 174 |
| Its update, seconds | 40.6, 31.5 | 14.1, 13.0 | 16.6, 14.5 | 5.8 to 7.1; 3.4 to 3.6 | 78 to 79; 117 to 118 |
| Its hotfix, seconds | 12.7, 8.2 | 0.39, 0.33 | 0.11 | 1.9 to 2.5; 0.1 | 32; 35 |
| `disk/940-nvme`, B | 1.36, 1.18, 1.75 | 1.23, 1.30, 1.37 | 1.22, 1.24, 1.21 | 3.7 to 4.2; 3.7 to 3.9 | 118 to 119; 114 to 119 |
| `disk/940-sata`, B | 1.60, 1.42, 1.88 | 1.47, 1.42, 2.26 | 1.41, 1.42, 1.42 | 3.8 to 4.2; 3.7 to 4.0 | 118 to 130; 118 to 120 |
| `disk/300-hard-disk`, B | 1.83, 2.00, 1.99 | 1.82, 1.68, 1.63 | 1.50, 1.52, 1.50 | 4.8 to 5.8; 4.1 to 5.7 | 113 to 144; 97 to 103 |
| `as-a-file-940-nvme`, B | 2.32, 1.57, 1.30 | 1.48, 2.42, 1.28 | 1.26, 1.34, 1.20 | 4.0 to 4.4; 3.6 to 4.5 | 99 to 109; 98 to 102 |
| `line/small-title`, B | 2.52, 2.67, 2.22 | 2.46, 2.39, 2.30 | 1.48, 1.35, 1.34 | 5.4 to 6.8; 4.6 to 5.0 | 81 to 83; 84 to 86 |

**0.1 gets a single file sooner on a calm line, in a fifth of the memory or less.** It has nothing to decode, and it does not read its copy back.

| Row, in A | 0.1 | 0.7 | The rival | MiB |
|---|---|---|---|---|
| `line/plain` | 1.08, 1.08, 1.08 | 1.13, 1.12, 1.13 | 1.09, 1.09, 1.09 | |
| `disk/300-hard-disk` | 1.11, 1.10, 1.11 | 1.74, 1.67, 1.60 | 1.49, 1.49, 1.50 | 12 to 13; 100 to 108 |
| `as-a-file-940-nvme` | 1.21, 1.21, 1.22 | 1.28, 1.36, 1.31 | 1.21, 1.20, 1.26 | 14 to 21; 98 to 102 |
| `line/small-title` | 2.68, 2.65, 2.70 | 2.13, 2.17, 2.46 | 1.31, 1.34, 1.39 | 11 to 13; 80 to 82 |

## The rest of A

| Command | Runs |
|---|---|
| `relay-speed 2048 32 1000 1`, Gbit/s a core | HTTPS 8.0, 7.4, 6.3; nginx 6.8, 6.9, 5.0. Version 0.4 had 12.6 to 16.5 on another machine, and I don't know why this is lower |
| `relay-speed 1024 80 25 1` | HTTPS 5.6, 6.1, 4.5; QUIC 2.9, 3.6, 2.8; nginx 8.1, 8.9, 6.9 |
| `relay-loss silent 200`, seconds | Median 1.41, 1.41, 1.31; worst 2.27, 2.28, 2.33 |
| `repeater_speed`, Gbit/s a core | Homes of 25: 7.5, 7.7, 10.5. Of 100: 20.4, 24.6, 21.8. Of 1,000: 22.6, 27.0, 23.0 |
| `repeater-homes 50` | Router 1.19, 1.12, 1.25; provider 1.16, 1.14, 1.16 |
| `LASTS=20 repeater-homes 940` | Native 1.19 each time; router 1.20, 1.19, 1.21 |
| `send_speed kernel out 1 50` | 3.2; 3.3 and 3.2; 2.5 |
| `publish-speed 2048 1 1`, seconds | 9.8, 9.1, 11.3, where a synced copy took 8.5, 4.7, 2.9 |
