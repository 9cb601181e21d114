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
