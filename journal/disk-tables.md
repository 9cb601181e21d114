# Disks and processors against their targets

The targets are for 48 GB on one core, with the read-back on. This entry gives each row's last measurement, and the limit behind each miss where one is known.
All drives are the benchmark's models. No real drive was measured.

## A busy disk was taken for a slow one

On a starved machine, SATA on a changing line took 2.48 where it had taken 1.35. Its log showed a timed write of 136 MB/s, under the 150 that marks a slow disk, and then sweeps to the end, with decodes of a tenth of a second.
One bad moment decided the whole download. A game that is loading can cause the same.

| Option | Outcome |
|---|---|
| More timings at the start | Not built. Every slow disk would pay for them, and a disk can be busy for longer |
| Believe the decodes' times | Not built. A drive's cache, or a sink on another disk, would make a slow disk seem fast |
| **Time the disk again after the 1st, 2nd, 4th and so on of the decodes that are too quick for a slow one** | Built. A synced write can seem too slow, but not too fast |

With `dd` on the disk for the first 1.5 s, 1.2 GB to SATA at 940 Mbit/s took 5.02 to 5.08 before, and 1.80 to 1.92 after, in three runs of each in turn. The second timing came 3 s after the first.
A console that has gone to a relay decodes nothing, so it stays there. That costs the relay, and not the console.
