# Installs, timed before and after

**Problem.** Folders are now unpacked as they arrive, and updates read only what they change. Both had been timed only on busy cores.

## Method

59c98a59 ("before") and b9b7b62d ("after") took turns, three times each with no warm-up, on 32 cores with no other work. Both were release builds, measured by the `tidecast-bench` of b9b7b62d. **b9b7b62d does not have the decoder's shared memory or the faster sweep.**

Three jobs ran side by side. One bench had 19 cores for `packs` and the files, and another had 13 for `debian`. Each bench's untimed publishing was allowed most of its cores, and one's publishing overlapped the other's homes. The timed `publish` shared three of the second bench's cores with its edge, while that bench was publishing. It ran beside the first bench's homes.

Cells are in the order of the runs. **The first pair was disturbed:** the hypervisor kept the cores waiting for 187 s in all before, and 66 s after, against about 1 s in the other runs. No run failed, and every copy matched its original.

## Figures

| Stretch | Before | After | Target | The rival, beside before | Beside after |
|---|---|---|---|---|---|
| 4.8 GB file, 940, NVMe | 1.18, 1.18, 1.18 | 1.18, 1.18, 1.18 | 1.14 | 1.18, 1.19, 1.20 | 1.21, 1.19, 1.22 |
| 4.8 GB file, 940, SATA | 1.41, 1.41, 1.41 | 1.41, 1.41, 1.41 | 1.38 | 1.41, 1.40, 1.40 | 1.42, 1.40, 1.43 |
| 1.2 GB file, 940, NVMe | 1.35, 1.29, 1.29 | 1.29, 1.29, 1.29 | | 1.28, 1.17, 1.19 | 1.20, 1.21, 1.20 |
| 1.2 GB file, 940, SATA | 1.60, 1.52, 1.52 | 1.52, 1.52, 1.52 | | 1.44, 1.41, 1.41 | 1.41, 1.41, 1.42 |
| 1.2 GB file, 300, hard disk | 1.67, 2.01, 1.98 | 1.95, 1.95, 1.95 | 1.58 | 1.51, 1.49, 1.50 | 1.50, 1.49, 1.49 |
| `packs`, 940, NVMe | 3.01, 1.73, 1.72 | 1.35, 1.35, 1.34 | | 1.55, 1.24, 1.23 | 1.24, 1.28, 1.26 |
| `packs`, 940, SATA | 3.66, 2.42, 2.44 | 1.56, 1.57, 1.59 | | 2.02, 1.46, 1.42 | 1.45, 1.47, 1.44 |
| `packs`, 300, hard disk | 3.29, 3.37, 3.31 | 1.97, 2.05, 2.01 | | 1.61, 1.52, 1.52 | 1.55, 1.53, 1.52 |
| `debian`, 940, NVMe | 2.62, 2.42, 2.42 | 1.51, 1.43, 1.41 | | 1.75, 1.70, 1.79 | 2.25, 1.73, 1.69 |

| `packs` over the 1.2 GB file | Before | After | Target |
|---|---|---|---|
| NVMe | 2.23, 1.34, 1.33 | 1.05, 1.05, 1.04 | 1.1 |
| SATA | 2.29, 1.59, 1.61 | 1.03, 1.03, 1.05 | 1.1 |
| Hard disk | 1.97, 1.68, 1.67 | 1.01, 1.05, 1.03 | 1.1 |

| Seconds, for `debian` | Before | After | Target | The rival, beside before | Beside after |
|---|---|---|---|---|---|
| Update, 500, NVMe | 35.0, 29.9, 28.5 | 15.6, 12.7, 14.3 | 10 | 16.0, 13.7, 13.7 | 15.7, 14.1, 14.8 |
| Hotfix, 500, NVMe | 9.89, 8.89, 8.20 | 0.41, 0.42, 0.40 | 0.5 | 0.10, 0.08, 0.11 | 0.06, 0.09, 0.08 |
| Publishing a first build | 40.3, 19.0, 19.6 | 23.9, 18.5, 18.9 | 25 | | |
| Publishing its hotfix | 109.1, 70.9, 74.2 | 17.2, 18.3, 17.2 | 25 | | |

Publishing the hotfix moved 5,545 MB over the loopback before, and 13 MB after. A first build moved 1,811 MB.

The targets for CPU are 1.6 s/GB for a file and 2.5 for a folder, and the target for memory is 112 MiB. Written and read are multiples of the installed size.

| `get` | CPU s/GB before | After | MiB before | After | Written; read before | After |
|---|---|---|---|---|---|---|
| 4.8 GB file, NVMe | 3.77, 3.61, 3.38 | 3.86, 3.31, 3.47 | 117, 118, 118 | 117, 118, 117 | 2.02; 2.01 | 2.02; 2.01 |
| 4.8 GB file, SATA | 4.02, 3.70, 3.45 | 3.99, 3.48, 3.51 | 119, 124, 117 | 116, 118, 119 | 2.02; 2.01 | 2.02; 2.01 |
| 1.2 GB file, NVMe | 5.09, 3.79, 3.67 | 3.77, 3.57, 3.62 | 134, 109, 99 | 102, 100, 100 | 2.03; 2.01 | 2.02; 2.01 |
| 1.2 GB file, SATA | 5.24, 3.63, 3.73 | 4.13, 3.82, 3.71 | 106, 104, 107 | 102, 105, 103 | 2.03; 2.01 | 2.02; 2.01 |
| 1.2 GB file, hard disk | 5.46, 4.72, 4.64 | 5.04, 4.67, 4.53 | 130, 143, 123 | 145, 145, 147 | 1.03 to 1.05; 1.01 to 1.03 | 1.06 to 1.09; 1.02 to 1.03 |
| `packs`, NVMe | 8.96, 5.53, 4.99 | 4.22, 4.98, 4.61 | 121, 111, 113 | 124, 121, 120 | 3.03; 4.01 | 2.06; 2.01 |
| `packs`, SATA | 9.10, 5.60, 5.54 | 4.50, 4.91, 4.95 | 126, 113, 113 | 126, 126, 122 | 3.03; 4.01 | 2.06; 2.01 |
| `packs`, hard disk | 8.62, 7.10, 6.86 | 6.08, 6.14, 5.92 | 151, 141, 133 | 168, 172, 178 | 2.03 to 2.10; 3.01 to 3.08 | 1.13 to 1.20; 1.03 to 1.09 |
| `debian`, NVMe | 8.91, 7.70, 8.23 | 6.34, 5.49, 5.26 | 147, 138, 130 | 141, 141, 142 | 2.73; 3.52 | 1.93; 1.87 |
| Its update | 7.11, 6.04, 5.60 | 3.77, 2.89, 3.45 | 83, 82, 82 | 113, 115, 115 | 0.75; 2.68 | 0.71; 1.72 to 1.75 |
| Its hotfix | 2.28, 2.15, 1.94 | 0.16, 0.15, 0.14 | 33, 34, 33 | 34, 34, 34 | 0.00; 1.03 | 0.00; 0.00 |

## What they show

- **b9b7b62d meets three targets in every run:** a folder over a file, the hotfix, and publishing.
- **It misses the rest:** the update, a file's stretch on each disk, CPU, and memory in most rows.
- **Memory rose** for `packs`, most on a hard disk, and for the update.
- **It beats the rival on the real game's install,** but not on `packs`. The two take about as long for the update, where `get` fetches 184 MB.
- The old code's 1.67 for a file on a hard disk came in the disturbed run, and I don't know why it was better.

Neither commit was timed on these: eMMC, changing lines, 2,500 Mbit/s, a hard disk at 940 or on channel 0 alone, 100 MB, 48 GB, `debian` on slower disks, the libraries and the gateway.

## With the shared memory and the faster sweep

fce66f7e has both. It ran twice, as time ran out before a third run. It had another such machine, with its own bench on all the cores, and took no turns with an older commit. `debian`, updates and publishing were left out. Neither run failed.

| Row | Stretch | Target | The rival | CPU s/GB | MiB | Written; read |
|---|---|---|---|---|---|---|
| 4.8 GB file, 940, NVMe | 1.19, 1.18 | 1.14 | 1.19, 1.19 | 3.52, 3.54 | 118, 120 | 2.02; 2.01 |
| 4.8 GB file, 940, SATA | 1.45, 1.41 | 1.38 | 1.40, 1.40 | 3.59, 3.50 | 117, 115 | 2.02; 2.01 |
| 1.2 GB file, 940, NVMe | 1.35, 1.29 | | 1.21, 1.22 | 3.96, 3.53 | 99, 100 | 2.02; 2.01 |
| 1.2 GB file, 940, SATA | 1.52, 1.52 | | 1.40, 1.42 | 3.53, 3.83 | 106, 102 | 2.02; 2.01 |
| 1.2 GB file, 300, hard disk | 1.96, 2.00 | 1.58 | 1.50, 1.50 | 4.92, 4.53 | 107, 106 | 1.05, 1.06; 1.02 |
| `packs`, 940, NVMe | 1.77, 1.36 | | 1.61, 1.29 | 5.68, 4.50 | 151, 119 | 2.06, 2.07; 2.01 |
| `packs`, 940, SATA | 2.09, 1.59 | | 1.77, 1.49 | 5.26, 4.67 | 158, 121 | 2.06; 2.01 |
| `packs`, 300, hard disk | 1.98, 2.03 | | 1.52, 1.52 | 6.33, 5.74 | 125, 132 | 1.11, 1.14; 1.02, 1.05 |

- **Memory on a hard disk fell by about 40 MiB,** for a file and for a folder.
- **No stretch improved, and CPU is about the same.** The hard disk had only 1.2 GB, so this says nothing of long titles there.
- `packs` over the file took 1.31 and 1.05 times as long on NVMe, 1.38 and 1.05 on SATA, and 1.01 and 1.02 on a hard disk. So the first run missed 1.1 on SSDs. The rival was slow in those rows too. The cores waited less than 1 s, and I don't know the cause.
