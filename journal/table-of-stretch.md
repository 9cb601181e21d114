# One table of stretch

## The problem

The published stretch of 1.1 was for consoles with no disk, on wired lines. Separate trials, each with its own C models and scripts, had found 3 times that on a hard disk and 7 times on Wi-Fi.
Nothing in the project could repeat them, so a gain for disks could cost Wi-Fi unseen.

## Choices

| Question | Options | Choice |
|---|---|---|
| How is a slow disk made? | The kernel's throttle for control groups; a FUSE file system that sleeps; ext4 on a loop device over one FUSE file | The last. The throttle has no seeks, which are most of the cost. A whole FUSE file system would change leases, `fallocate` and the page cache, and the console depends on all three. Only the last was built. |
| Whose models? | Its own, or the fabric's | The fabric's, so that each is written once. The price showed within the hour: the fabric's first model of fq_codel was too gloomy, and this table repeated its error, with 2.02 where an independent model gave 1.48 to 1.59. The table checks the simulation's console and storage against the real ones. It does not check the models. |
| How do 48 GB fit? | Preload a library that leaves holes in the edge's files; or keep the edge's store on a modelled drive that stores no zeros | The second, since it is the code that consoles' disks use anyway. Zeros could flatter a client that takes a hole for data, so a run fails unless a title's worth of bytes crossed the line. The first 32 MiB are random, and every copy is compared. |
| How do runs share a machine? | One at a time; all at once; leased cores | Leased cores. The servers have a sixth of the machine. |

## Does it agree with the earlier trials?

This is the release build of 44384a4e, one run each. The console and its models shared one core, and the servers another.

| Row | `get` | Earlier | curl | Earlier |
|---|---|---|---|---|
| 300 Mbit/s, hard disk, 1.2 GB | 3.15 | 3.2 | 1.07 | 1.05 |
| 300, eMMC | 3.30 | 3.38, for 4.8 GB | 1.11 | 1.09 |
| 300, SATA | 1.25 | 1.24, for 48 GB | 1.05 | 1.05 |
| 940, NVMe, 4.8 GB | 1.28 | 1.38, for 48 GB | 1.06 | 1.08 |
| 50, plain | 1.11 | 1.11 to 1.12 | 1.07 | 1.07 |
| Wi-Fi with multicast at 6 Mbit/s, one queue | 6.70 | About 7 | 1.07 | |
| The same with fair air time | 2.46 | 2.51 | 1.07 | |
| A game's lag behind a queue of 500 ms | 301 ms at p99 | 340 ms at worst | 42 ms | |

## What it found

- A line that steps every 5 s, between a fifth and all of 50 Mbit/s, costs `get` 1.52 times what it offered. curl takes 1.07. The simulation's slower steps had shown only 1.09.
- 100 MB at 1 Gbit/s has a stretch of 2.34, against curl's 1.13.
- Through the gateway, a title is written three times: as rows, into the store, and by the client.

## Limits

curl's CPU includes `tee`, a pipe and `b3sum`, so it is no floor. The wired rows have no delay. nginx uses the machine's default congestion control, which was BBR.
Neighbours and the game share the console's address, so fair air time treats them as one device with it. One home gives one stretch, so a p99 comes only from crowds.

## The crowds, before this release

These are single runs with the code of 06a5810a, on a quiet machine of 32 cores. Up to four ran side by side, on cores of their own. The figures for 44384a4e are from three runs that had the whole machine.

| Scenario | Cores | Exit | Median, p99, worst | Edges' CPU, s | Peak packets upstream | 44384a4e: p99; CPU; peak |
|---|---|---|---|---|---|---|
| `changing-morning` | 8 | 0 | 1.083, 1.139, 1.157 | 225 | 482 | |
| `failover` | 12 | 0 | 1.098, 1.116, 1.121 | 97 | 527 | 1.115 to 1.119; 97 to 104 |
| `choked-edges` | 12 | 0 | 1.123, 1.155, 1.185 | 96 | 2,870 | 1.154 to 1.155; 89 to 91; 2,469 to 2,880 |
| `outage-recovery` | 12 | 0 | 1.269, 1.309, 1.402 | 103 | 4,694 | 1.326 to 1.337; 100 to 105; 4,468 to 4,933 |
| `shared-homes` | 6 | 0 | 2.120, 2.319, 2.332 | 41 | 278 | |
| `crowded-nodes` | 6 | 0 | 1.427, 2.693, 5.593 | 94 | 380 | |
| `many-builds` | 6 | **3** | 1.141, **1.717**, 2.017 | 119 | 321 | |
| `cold-relays` | 6 | 0 | 1.089, 1.234, 1.283 | 75 | 500 | |
| `most-without-multicast` | 6 | 0 | 1.086, 1.219, 1.219 | 79 | 955 | |
| `takeover` | 16 | 0 | 1.097, 1.120, 1.139 | 129 | 33,682 | |
| `two-thirds-die` | 32 | 0 | 1.109, 1.136, 1.885 | 358 | 118,029 | |
| `release-morning` | 16 | **Void** | 1.852, 5.635, 6.675 | 1,111 | 8,245 | |
| `implosion`, beside that | 16 | **Void** | 1.126, 1.184, 1.255 | 110 | 20,205 | 1.109 to 1.112; 79 to 83; 3,551 to 4,517 |

`release-morning` asks for 32 cores, and we gave it the table's 16. It then had a silence of 13 s, and 44% of its consoles lost their channel. Our own time limit cut `rotation` short.

On all 32 cores, at e00fa56e, `release-morning` exited 0 with 1.104, 1.157 and 1.179. **That is worse than the 1.09 and 1.13 in 0.4's manual,** and we did not trace why.
`implosion` then had no refusal and a peak of 3,557 packets, but our time limit stopped it before its p99 was known.

The manual had a table of simulated downloads of 48 GB from before these changes, and we did not measure it again. Its medians were 1.08 on a calm line, 1.09 with steps or drift, 1.12 with steps and Wi-Fi, and 1.15 behind an old gateway.
