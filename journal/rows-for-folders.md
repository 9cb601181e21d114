# Rows for folders

**Problem.** Players get folders, but every row of `tidecast-bench` timed one file. A study of 0.6 found that folders are the real gap: an install wrote its bytes three times and read them four times. A redesign of installs needs a baseline that one command repeats.

## The design

- **Every program's stretch is over the rival's `tar.zst`.** If each were judged by its own bytes, worse compression would lengthen the ideal time, and so flatter the program. Updates and hotfixes are given in seconds and MB.
- **The rival reads back what it wrote,** from the disk, since `get` does. Without that it took 1.06 on any disk in the study, which says nothing about a verified copy. It does not read the files that an update leaves alone.
- **There are two games.** `debian` is the data of five real games, first from trixie and then from sid. `packs` can't be compressed, and is shaped like the study's folder, so that the two can be compared. The rows `as-a-file` send as many bytes as `packs` in one file.

| Game | Files | MB | The rival's archives, MB: first, update, hotfix |
|---|---|---|---|
| `packs` | 2,004 | 1,200 | 1,200, 60, 0.04 |
| `debian` | 28,042 | 2,104 | 1,766, 373, 0.02 |

The update was Wesnoth 1.18.5 to 1.18.8, Warzone 2100 4.5.5 to 4.7.0 and SuperTuxKart 1.4 to 1.5, with new Debian revisions of MegaGlest's data and Nexuiz's textures.

The first single runs, on busy cores, gave 0.6 3.03 written and 4.01 read, as the study did.

## Figures

0.6 and c84d0021 took turns, three times each, on 32 cores with nothing else running. Both used the bench of c84d0021, with up to 13 homes at once and the hard disks first. `publish`, which is not timed, was allowed all the cores. Cells are in the order of the runs. **The new code's figures have gaps:**

- Its first two runs crashed the bench ([below](#what-went-wrong)), and I kept only the end of their logs.
- Time then ran short, so the third pair left out `debian`. The new code has no figure for that game.
- In its third run the hypervisor kept the cores waiting for 289 s in all, against 13 s at most in the others. Those figures have a star. The rival was slow in that run too.

0.6's first run was also slow on SSDs, and I don't know why.

| Stretch | 0.6 | c84d0021 | The rival beside 0.6 | Beside c84d0021 | The study: `get`, rival |
|---|---|---|---|---|---|
| `packs`, 940, NVMe | 2.35, 1.77, 1.82 | 2.99\* | 1.61, 1.23, 1.27 | 1.73\* | 1.66, 1.19 |
| `packs`, 940, SATA | 3.44, 2.45, 2.51 | 2.44, 2.49, 3.55\* | 1.47, 1.43, 1.50 | 1.43, 1.44, 2.21\* | 2.47, 1.40 |
| `packs`, 300, hard disk | 3.31, 3.31, 3.34 | 3.27\* | 1.55, 1.52, 1.51 | 1.54, 1.54, 1.58\* | 3.27, 2.11 |
| `as-a-file`, 940, NVMe | 1.31, 1.29, 1.30 | 1.71\* | 1.19, 1.19, 1.21 | 1.41\* | 1.20, 1.18, with 2.4 GB |
| `as-a-file`, 940, SATA | 1.53, 1.52, 1.54 | 2.09\* | 1.40, 1.42, 1.41 | 1.59\* | 1.44, 1.39, with 2.4 GB |
| `as-a-file`, 300, hard disk | 2.05, 1.98, 2.01 | 1.98\* | 1.50, 1.49, 1.50 | 1.48, 1.49, 1.53\* | 1.99, 1.48 |
| `debian`, 940, NVMe | 3.14, 2.36 | | Failed | | |
| `debian`, 940, SATA | 3.53, 3.05 | | Failed | | |
| `debian`, 300, hard disk | 4.39, 4.41 | | Failed | | |

| Install by `get` | Written, read | CPU s/GB | MiB | Last wait, s |
|---|---|---|---|---|
| `packs`, NVMe, 0.6 | 3.03, 4.01 | 7.5, 5.9, 6.0 | 138, 111, 113 | 11.1, 5.7, 6.2 |
| The same, c84d0021 | 3.04, 4.01 | 8.1\* | 146\* | 14.8\* |
| `packs`, SATA, 0.6 | 3.03, 4.01 | 8.2, 5.9, 6.2 | 142, 122, 112 | 21.7, 12.6, 13.1 |
| The same, c84d0021 | 3.03, 4.01 | 5.6, 6.4, 8.1\* | 111, 112, 147\* | 12.5, 13.0, 20.5\* |
| `packs`, hard disk, 0.6 | 2.04, 3.02 | 7.6, 6.9, 7.5 | 136, 136, 148 | 57, 57, 57 |
| The same, c84d0021 | 2.03, 3.01 | 8.3\* | 125\* | 55\* |
| `debian`, NVMe, 0.6 | 2.73, 3.52 | 9.8, 7.5 | 146, 128 | 30, 18 |
| `debian`, SATA, 0.6 | 2.73, 3.52 | 8.8, 7.5 | 135, 127 | 36, 28 |
| `debian`, hard disk, 0.6 | 1.91, 2.69 | 8.9, 9.0 | 144, 142 | 135, 136 |

The rival wrote and read 1.00, in 12 MiB and 6.6 to 11.3 CPU seconds a GB.

| Seconds | 0.6 | c84d0021 | The rival | MB: `get`, rival | `get` wrote, read |
|---|---|---|---|---|---|
| Update of `packs`, 500, SATA | 8.1, 7.9, 7.7 | 9.3\* | 3.4, 5.2, 3.5, 4.2\* | 74, 60 | 0.29, 1.56 |
| Hotfix of `packs`, 500, SATA | 3.9, 4.1, 3.8 | 4.2\* | 0.09, 0.08, 0.08, 0.11\* | 0.02, 0.04 | 0.00, 1.00 |
| Update of `debian`, 500, NVMe | 30, 32 | | Failed | 186, 373 | 0.75, 2.68 |
| Update of `debian`, 300, hard disk | 191, 193 | | Failed | 181, 373 | 0.78, 2.68 |
| Hotfix of `debian`, 500, NVMe | 8.2, 7.7 | | Failed | 0.03, 0.02 | 0.00, 1.03 |
| Hotfix of `debian`, 300, hard disk | 75, 75 | | Failed | 0.2, 0.02 | 0.00, 1.03 |

The libraries ran once with c84d0021, on `packs`, 940, NVMe, just after the starred run. `get` took 1.84, Rust 1.78 and C 1.88. Each wrote 3.03 and read 4.01.

## What they show

- **Products and kept pieces add no pass over the disk** to any row of `packs`. Their time is compared fairly only on SATA, where two runs took 2.44 and 2.49, beside 0.6's better two of 2.45 and 2.51. What they cost an update, or 28,000 files, is not shown. No row has a player's changed file, so none makes `get` keep pieces.
- **A folder takes 1.4 to 1.7 times as long as the same bytes in a file,** in 0.6's better runs, as in the study.
- **The rival is harder to beat on a hard disk than the study said:** about 1.53, where it had 2.11.
- **The real game is worse than `packs`.** On a hard disk, two thirds of its install come after the last packet.
- **A hotfix reads the whole game,** so 233 bytes take 75 s on a hard disk.
- **The real update is half the rival's bytes,** but on a hard disk it takes nearly as long as a fresh install, 192 s against 207.

## What went wrong

Only two rows had been tried before these runs, both of `packs`.

- **The rival's copy of `debian` was always wrong.** Its archives hold only files, and the game had 28 empty folders. I first blamed Wesnoth's links to fonts, but the folders are MegaGlest's and SuperTuxKart's. `scripts/games` now deletes them. A small mock game failed before that change and passes after it, but the real one has not been run again. Delete an older `target/games/debian`.
- **The modelled drive panicked at a read that ended 2,560 bytes into a page.** It assumed whole pages, since its sectors have 4,096 bytes. This happened in both of the new code's runs with `debian`, and in neither of 0.6's. The likely cause is a direct read into a buffer that is aligned only to 512 bytes, which Linux allows and FUSE then cuts inside a page. `DataFile::read_exact_at` can make one, in both versions, but I did not trace the request. The drive now takes any range, though `debian` has not been run on it since.
- **A SIGKILL of the bench leaves its loop device stuck,** since the bench itself serves the file behind it.
- **A run of all the rows took 10 to 11 minutes,** where I had planned for six.
