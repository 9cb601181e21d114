# Bug 612: the early read-back missed late rot, and its lease hung other programs

**Found by** the tester of known bugs, and by reading [the journal](../read-back.md).

**How it showed.** While `get` was stopped, reading one byte of its partial file took 45 s. A block that rotted after it had been read back, perhaps hours before the end, was called verified. A unit test even asserted that.

**Cause.** Blocks were read back during the download, under a lease that showed that nobody had opened the file since. A stopped process can't give a lease up, and a lease says nothing of the disk.

**Fix.** The early read-back and its lease are deleted. The whole file is read through one `Proof` at the end, as [bug 41](bug-41-cut-and-regrown-file-verified.md) had decided before. The model of the disk does the same. Rot after that last read, and a drive that answers from its own cache, are beyond any program.

**What was rejected.** Having the watchdog give the lease up. It would hold the file's lock for a moment after a kill, a library has none by default, and it does nothing about rot.

**Cost.** These are stretches of one simulated download of 12 GB on a calm line, with seed 0.

| Mbit/s, disk | Read back early | At the end |
|---|---|---|
| 100, hard disk | 1.14 | 1.25 |
| 300, hard disk | 1.39 | 1.68 |
| 300, eMMC | 1.73 | 1.98 |
| 940, SATA | 1.39 | 1.56 |
| 940, NVMe | 1.16 | 1.20 |

A hard disk that gets its title by unicast or from a relay loses more: the earlier entry has 1.08 against 1.50.

A real download of 1,100 MiB at 400 Mbit/s to a modelled hard disk went from a stretch of 1.80 and 1.82 to 2.19 in three runs. That fails the earlier case `hard-disk-takes-twice`, which allows 1.85. We kept the fix, since a wrong file that is called verified is worse than a slow one.

No design was found that passes that case and keeps this safety. The line needs 23.1 s, so the case allows 42.7 s. To find rot from any time before the end, every byte must be read after the last is written, which takes that disk 9.6 s. That leaves 33.1 s for the download itself, which takes about 41 s. Its limit is the pace of the sweeps, and not the read-back.

| Other design | Why it was not built |
|---|---|
| Trust an early read for a minute | It misses rot that is found today, and needs the lease again to rule out other writers |
| Watch for writers with inotify | That was bug 41 |
| Send slow disks their titles by unicast | It gives up multicast for all of them |
| Faster sweeps | A generation would have to take about a fifth less time. That is work on speed, and the only way that is left |

**Test.** `a_block_that_rots_long_after_it_was_written_is_found` and `another_program_never_has_to_wait_to_open_the_partial_file`.
