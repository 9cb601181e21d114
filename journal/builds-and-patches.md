# Builds and patches

## The problem

On five real updates, 0.4 downloaded the whole build, because `--reuse` compares only at the same offsets and no real build keeps its assets in place. A model of the options
had shown that a patch as a title of its own takes 1.5 to 6 times fewer bytes than one stream that serves every older build. This entry is about how the patch is made.
[Updating in place](updating-in-place.md) is about how it is applied.

The pairs are Debian's `wesnoth-1.18-data` 1.18.5 to 1.18.8, the same as one zip that is deflated entry by entry, `warzone2100-data` 4.5.5 to 4.7.0, PyPI's `panda3d` 1.10.15 to 1.10.16,
and `public.zip` of `0ad-data` 0.27.0 to 0.28.0. The [manual](../docs/performance.md#builds-and-patches) has the sizes beside those of `xdelta3` and `zstd`.

## The design

Chunks of about 8 KiB, cut by content, find bytes that are the same, and each match is then extended byte by byte. What is left of a frame is compressed against the old blocks
that share most 32-byte samples with it. The summary of the old build gets sparser as the build grows, so its memory is bounded, and unlike `xdelta3` and `zstd --patch-from` it sees
more than 2 GiB. That is why the largest pair's patch is a fraction of theirs.

Three things differ from the model:

- **Matches are extended to the byte.** The reason was room and not size. Without it, the edges of every moved asset are literals, their contexts pull in the neighbouring old blocks, and an update can't
  free those until the last frame that names them. I did not measure it without. A pack of 126 shuffled assets now takes under 3 kB.
- **A piece's hash has 128 bits.** The titles are proven with whole hashes, so these only have to find damage. It halves the manifest, which matters for many small files.
- **The new manifest is compressed against the old one**, which needs no format for differences. It takes 137 kB for Wesnoth's 18,299 files, and 2 to 6 kB for the other small pairs.

## What each setting gives

Each row changes one setting, and was run once on three shared cores. The sizes repeat exactly, and the times vary by about a fifth. Each cell is MB, and then CPU seconds for each GB of the build.

| Setting | Wesnoth | Zip | Warzone | Panda3D |
|---|---|---|---|---|
| The first try: level 12, frames of 1/40 of the build, a context of 4 times the literals in blocks of 8 KiB, a sample every 256 bytes | 6.69, 17 | 20.71, 17 | 106.03, 29 | 8.73, 42 |
| Level 9 | 6.76, 9 | 20.73, 8 | 108.98, 16 | 8.89, 24 |
| Level 15 | 6.63, 44 | 20.67, 39 | 105.97, 86 | 8.67, 206 |
| Level 17 | 6.36, 63 | 20.56, 87 | 105.78, 225 | 8.12, 395 |
| Frames of 1/20 | 6.59, 19 | 20.70, 18 | 106.43, 33 | 8.78, 45 |
| Frames of 1/80 | 6.75, 18 | 20.80, 15 | 106.31, 30 | 8.77, 49 |
| **A context of 2 times** | 6.69, 17 | 20.71, 16 | 106.03, 30 | 8.74, 39 |
| A context of 8 times | 6.69, 20 | 20.71, 21 | 106.03, 32 | 8.73, 44 |
| **Blocks of 4 KiB** | 6.69, 17 | 20.73, 17 | 106.05, 34 | 8.71, 44 |
| Blocks of 32 KiB | 6.69, 20 | 20.68, 21 | 105.98, 35 | 8.77, 62 |
| A sample every 64 bytes | 6.69, 22 | 20.69, 27 | 106.01, 35 | 8.77, 56 |
| A sample every 2,048 bytes, as a build of 48 GB has | 6.69, 17 | 20.80, 18 | 106.18, 31 | 8.71, 44 |

The two in bold were kept, as they hold fewer old bytes for no cost in size. I had expected the frame's length and the samples' spacing to matter, and neither does. So frames are at most 8 MiB, with 16 MiB of context,
which is half of what I began with. Level 12 is the highest that was tried and stays under 60 CPU seconds a GB.

The full title has frames of 3 MiB, so that a repair fetches little. At level 3 it was within 0.3% of the tar under `zstd -3` on these four. Level 7 takes 5 to 16 CPU seconds a GB instead of 3 to 5,
and saves up to 7%, which every player gets.

## Telling a build from a file

Titles were to stay as they are, so an edge can't say which kind a name is. A look-up before every `get` would cost each single file a second connection. Instead an index is padded to a multiple of 1,021 bytes,
under 16 KiB, and only a title of such a length is fetched and looked at first.

## What real folders had

The Debian packages have 58 absolute links to the system's fonts, which no build may have. Refusing them with no way forward would have refused the pair, hence `--omit-outward-links`.
An old test that expected `publish` to refuse a folder happened to name the fleet's own folder. With folders allowed, that would have published the fleet's private keys, so that is now refused by name.

Builds that are named by commit share no stem, so they got no patches. To patch from every branch's build would mix a studio's games and platforms, so `--from` takes a branch instead.

## What is still to do

- Applying [misses its 3 CPU seconds a GB](#the-targets-row-by-row) on small files.
- `publish` can't leave files out, so a `.git` in the folder goes to every player.
- A folder that is moved without its record is recognised only as an earlier build. So a rollback then sets its changed files aside, and leaves those that the later build added.
- `withdraw` and `reschedule` take one edit for each of a build's titles, the index first. One that is cut short must be run again.
- A studio has no disk quota.

## The targets, row by row

These are from release builds on three cores of a machine that was fully loaded by other work, with the folders on tmpfs. A range covers three runs, and every result was compared with the new build.
Applying, 0 A.D., the kills and the rows on scale were measured at b9116752, and the bytes received at 94893271. The rest were measured just before the mends of that commit, which don't change how a title is made.

| | Wesnoth | Zip | Warzone | Panda3D | 0 A.D. | Verdict |
|---|---|---|---|---|---|---|
| The patch, MB | 6.69 | 20.73 | 106.05 | 8.71 | 102.36 | |
| 1.1 times `xdelta3 -9`, plus 0.5 | 7.80 | 23.3 | 117.1 | 12.8 | 757, from an earlier run | Held |
| The pair's own target | 7.8 | 23 | 110 | 10 | 120 | Held |
| The full title over `zstd -3`, at most 1.05 | 0.990 | 0.999 | 0.995 | 0.933 | 0.967 | Held |
| The most room taken, and that allowed, MB | 25.3, 36 | 33.9, 42 | 120.1, 137 | 15.9, 25 | 349, 524 | Held |
| Making a patch, at most 60 CPU s/GB | 15 to 17 | 17 to 18 | 24 to 29 | 29 to 36 | 18, once | Held |
| Its memory, MiB | 226 | 200 | 302 | 210 | 351 | Held |
| Applying, at most 256 MiB | 21 | 14 | 29 | 15 | 38 | Held |
| Applying, at most 3 CPU s/GB, in a PID namespace of its own | **4.2 to 4.6** | 2.1 to 2.2 | 2.0 to 2.2 | 2.4 to **3.4** | 2.6 to **3.3** | **Missed** |
| The same, with about 2,500 processes to look through | 5.3 to 5.7 | 3.9 to 4.6 | 4.1 to 5.8 | 4.3 to 4.7 | Not run | **Missed** |

| Row | Measured | Verdict |
|---|---|---|
| Received for a patch of 100 MB at 100 Mbit/s, at most 1.1 times | Warzone's 106.05 MB took 108.35 to 108.75 by multicast on loopback under `--max-rate`, which is 1.025 times | Held |
| 200 kills and power cuts | `get` on ext4 met 102 kills and 98 shutdowns of the file system with no flush, between two builds of Panda3D or Wesnoth. In 138 there was a journal, and in the rest the folder was one of the two builds. Each resumed to the exact folder | Held |
| 500,000 files | Ten times the files took 10.6 times the CPU and 6.5 times the memory to apply | Held, within the spread of runs |
| A pack of 48 GB | Eight times the pack took 7.0 times the CPU to apply, and 8.1 times to patch | Held for a sparse pack. There was no room for a dense one |

The builds for scale are made up, and each was run once. The files and the sparse packs are [as before](updating-in-place.md#scale). The dense packs are noise, with an insertion in each 100 MiB, so that every byte shifts.

| CPU seconds, and MiB | 50,000 files | 500,000 files | Sparse, 6 GB | Sparse, 48 GB | Dense, 0.5 GB | Dense, 2 GB |
|---|---|---|---|---|---|---|
| Making the patch | 2.3, 234 | 15.7, 465 | 9.3, 66 | 75.1, 120 | 2.0, 73 | 7.8, 119 |
| Applying it | 1.2, 23 | 12.7, 150 | 2.9, 18 | 20.3, 26 | 1.0, 12 | 3.6, 14 |

**Why applying misses.** Two of its costs don't go by the GB. Each file costs about 25 µs, so files of 2 kB take 12.7 CPU seconds a GB. The search for programs that use a file reads all of `/proc`,
which added 0.2 to 1 s among 2,500 processes, and that outweighs the work on a build of 150 MB.

We had taken the target to be out of reach for Wesnoth, from the costs of `b3sum` and `cp -a`. That was wrong. A C loop that makes only the calls that are needed, to read each file and to write, rename and read back
the 8,302 that change, takes 1.6 to 1.8 CPU seconds a GB, before any hashing or inflating. So no limit that we have measured forbids 3. An update still makes 86,000 stats and 51,000 opens where that loop makes about 27,000 and 35,000,
since each phase looks at a file afresh so that it can be run again after a crash. To close the gap would save a player 0.3 s, and was not tried.
