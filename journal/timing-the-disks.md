# Disks, libraries and the gateway, timed

**Problem.** [The slow disk's planner](boarding-the-right-sweep.md), [the queue of symbols](cpu-roofline.md) and [copying ahead](copying-ahead.md) had been tried only on a busy machine. The libraries, the gateway, 2,500 Mbit/s and 48 GB had not been timed since generations became runs.

## Method

7d2cbfcb ("before") and 2fda27f5 ("after") took turns, three times each, on an EPYC with 32 cores and no other work. Both were release builds under the later one's `tidecast-bench`, with several homes at once. **The new rate controller also lies between the two,** so a change of stretch may be partly its doing. No run failed, and every copy matched. Cells are in the order of the runs.

| Row | Stretch before | After | Target | CPU s/GB before | After | MiB before | After |
|---|---|---|---|---|---|---|---|
| 1.2 GB, 300, hard disk | 1.72, 1.75, 1.79 | **1.59, 1.59, 1.57** | 1.58 | 4.32, 4.30, 4.53 | 4.18, 3.58, 4.21 | 116, 122, 106 | 93, 92, 93 |
| 1.2 GB, 300, eMMC | 2.93, 2.76, 2.02 | **1.76, 1.70, 1.64** | 1.65 | 5.28, 5.07, 4.66 | 4.43, 3.47, 4.15 | 120, 119, 106 | 101, 109, 93 |
| 2.4 GB, 940, hard disk | 3.69, 3.58, 7.33 | 4.23, 3.50, 3.78 | 3.5 | 3.85, 3.98, 4.46 | 4.53, 3.32, 4.08 | 130, 110, 130 | 121, 119, 129 |
| 4.8 GB, 940, SATA | 1.44, 1.41, 1.60 | 1.42, 1.42, 1.42 | 1.38 | 3.24, 3.43, 3.43 | 3.57, 3.06, 3.58 | 121, 118, 122 | 119, 115, 116 |
| 4.8 GB, 940, NVMe | 1.20, 1.30, 1.32 | 1.19, 1.19, 1.19 | 1.14 | 3.30, 3.29, 3.36 | 3.58, 3.14, 3.44 | 121, 119, 121 | 115, 113, 116 |
| 4.8 GB, 2,500, NVMe | 1.37, 1.39, 1.41 | 1.44, 1.33, 1.41 | 1.27 | 2.89, 3.01, 3.21 | 3.38, 2.64, 3.25 | 169, 155, 152 | 171, 155, 153 |
| `packs`, 300, hard disk | 2.06, 2.11, 2.03 | **1.99, 1.79, 1.68** | | 5.23, 5.78, 5.36 | 5.86, 5.30, 5.17 | 136, 137, 136 | 130, 128, 129 |
| `packs`, 940, SATA | 1.59, 1.59, 1.58 | 1.59, 1.56, 1.58 | | 4.67, 4.80, 4.38 | 4.81, 3.92, 4.70 | 122, 122, 125 | 120, 119, 123 |
| `packs`, 940, NVMe | 1.41, 1.35, 1.84 | 1.51, 1.35, 1.37 | | 4.50, 4.17, 5.14 | 4.76, 4.02, 4.44 | 119, 126, 117 | 121, 119, 121 |
| `debian`, 940, NVMe | 1.41, 1.40, 1.40 | 1.43, 1.40, 1.43 | | 4.94, 5.09, 5.06 | 5.53, 4.66, 5.25 | 139, 136, 136 | 131, 131, 137 |
| Its update at 500, in seconds | 11.4, 11.6, 12.3 | 12.1, 11.4, 11.0 | 10 | 2.68, 2.64, 2.79 | 3.14, 2.89, 2.75 | 116, 116, 115 | 117, 117, 118 |

Before those runs, the later build took 48 GB once, at 940 to NVMe: a stretch of **1.14**, with 3.38 s/GB and 135 MiB. Beside it ran the libraries and the gateway, whose stretches are in [the manual](../docs/performance.md#disks).
The libraries took 3.2 to 4.6 s/GB and 72 to 103 MiB for a file. The gateway and its curl took 5.0 to 8.0, and 82 to 140. The rival took 2.9 to 5.8 for a file, which is as much as `get`.

## What they show

- **Slow disks at 300 Mbit/s gained,** and are at or near their targets with a file. In the run beside 48 GB the hard disk took 1.63 to 1.66.
- **A folder on a hard disk now misses 1.1 times a file** in two runs of three, at 1.25, 1.13 and 1.07. It gained less than the file did. It wrote up to 1.46 titles, so some decodes were late. The planner knows nothing of a folder's syncs until it has timed many decodes.
- **CPU time and the update did not gain.**
- **Memory fell by about 5 MiB on SSDs, and 20 on a hard disk.** One row now goes to the sink's thread to look for failures while the others still take the shortcut, so few spare buffers pile up.
- **The libraries are as fast as `get`.** The gateway is close on SSDs, and a fifth slower on a hard disk.
- **The worst gap is 100 MB,** for a console with no memory of its line. With one it was not timed.

## What limits the misses

| Miss | The limit, estimated |
|---|---|
| A short title on an SSD | Each of five parts ends with 0.2 s of packets that came while a key was on its way, and the last part is decoded after its last packet. That is 0.04 of 4.8 GB, and 48 GB meet the target. To hold two channels at once would save half. It was not built |
| Memory, for a file at 940 | The decoder's 52 MiB, packets that wait for their keys with 24, the program's 15 and 4 of buffers make 95. Rows get 16 more. With 12 a test failed, since 48 GB need 15 for writes of 90 kB |
| Memory, for a folder | Its frames add about 18, which makes 113 before any row |
| Memory, at 2,500 | Waiting packets take 60, which makes 131 before any row. Only unchecked tags would free those |
