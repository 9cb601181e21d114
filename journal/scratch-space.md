# Where coded rows wait, and what their decode costs

## The problem

A channel deals 16 KiB rows in turn over up to a thousand generations, and no byte can be proven until a generation has all of its
rows. So a console stores nearly the whole title twice over in time, but should not in space. The targets were 12 s from the last
packet of 48 GB, 2.5 CPU seconds a GB, 128 MB of memory and 1.03 times the title on disk. A crash should cost seconds.

## The layout

Only the last was built. The others were ruled out by arithmetic, for 48 GB at 1 Gbit/s.

| Option | Why not |
|---|---|
| Rows in the holes of the partial file, decoded in place | A crash while a generation is overwritten loses it, unless a journal holds a copy, which is the same room again. Unicast blocks land on rows |
| One log in order of arrival | Writing is sequential, but a decode reads 1.5 million pieces of 32 KiB at best, and nothing can be freed until the end |
| A file for each generation | Freeing needs no holes, but each checkpoint is a thousand syncs |
| **One sparse file with a region for each generation** | |

Each row has a checksum and a marker, so rot costs the rows that it hits: 1 row for 3 bytes, 2 for 4 KiB and 19 for 300 kB in
`tests/storage.rs`. A tally for each region saves reading 48 GB at a resume, and is never trusted: if it is wrong, the decode comes up
short and the rows are received again. A generation's rows are freed only after its blocks are synced. With no room for that, they are
freed first, since a download that can't finish is worse than a crash that costs 48 MiB.

The system reads a page before it writes part of it. After a sync and an eviction that would be a thousand reads on the thread that
takes rows, so each region keeps its last page in memory and writes whole pages.

Power cuts were played by copying a loop device's image under a stopped `get`. A cut at 60% of 147 MB at 100 Mbit/s resumed at 46%,
which is the 2 s between syncs of rows. Four cuts all through the decode each resumed with 92% or more, the rest being rows that had
come in the last 2 s, and the file was right.

## The roofline

The last part of 48 GB is 7.2 GB, which is read once and written once.

| Disk | Receiving at 1 Gbit/s | The last part's decode |
|---|---|---|
| 3 GB/s each way | A thousand writes of 250 kB every 2 s | 4.8 s, so the processor is the limit |
| The test machine's, 1.1 GB/s reading and 0.9 writing at best | The same | 14.6 s |
| A hard disk, 150 MB/s and 10 ms a seek | A sync takes 10 s of seeks, so writes grow to 1 MiB and it keeps about 60 MB/s. A power cut costs up to two such syncs | About 4 minutes, in pieces of 1 MiB |

The hard disk's row is arithmetic. Such a disk also ends up with the title in 1 MiB pieces, in the order of generations.

## What was measured

`examples/storage_load.rs` keeps rows as a channel deals them, and then decodes them. It ran on four cores of a 32-core virtual machine
whose load average was between 50 and 180, with 16 to 19% of its time stolen. Alternating runs differ by a third, so these figures only
rank the designs.

The first version wrote each row by itself. That cost 1.3 to 1.7 CPU seconds a GB on ext4, nearly all in the page cache. A small test of
1 GiB in 64 streams gave these CPU seconds:

| Writes | Write and sync | Read | Free |
|---|---|---|---|
| 16 KiB | 0.79 | 0.27 | 0.28 |
| 64 KiB | 0.52 | 0.21 | 0.19 |
| 256 KiB | 0.44 | 0.10 | 0.11 |
| 256 KiB, direct | 0.56 | 0.47 | 0 |
| 1 MiB, direct | 0.38 | 0.32 | 0 |

We had expected direct I/O to win. It saved nothing, and took three to four times as long with one request at a time.

| Change, on 1.2 GB | Before | After |
|---|---|---|
| Gathering rows into aligned writes of 256 KiB: CPU s/GB to receive, on ext4 | 1.54, 1.31 | 0.81, 0.67 |
| The same on tmpfs, which has no large pages here | 1.20, 1.31, 1.33 | 1.32, 1.15, 1.30 |
| Reusing blocks' buffers, and a queue of 24 MiB in place of 16, together: decode on tmpfs, s | 2.90, 2.71, 3.01 | 2.35, 2.46, 2.77 |
| Those, with larger pages to read and the disk started early: decode on ext4, s | 6.07, 5.86 | 4.90, 5.68 |
| A second thread that reads rows ahead: decode on tmpfs, s. It was not kept, or committed | 2.35, 2.46, 2.77 | 2.30, 2.73, 2.65 |

A generation took about 45 ms to read into the decoder, 14 to solve on four cores, and 33 to 55 to prove and write. Reading and writing
are each one thread copying through the page cache, and the system lets only one thread write to a file at a time. Two decoders side by
side would overlap them fully, but take 104 MB.

Memory decided the rest. A real `get` of 2.5 GB at 1 Gbit/s peaked at 152 and 156 MB with that queue, because the receiver itself holds
about 48 MB at that rate. With a queue of 8 MiB and writes of 128 KiB, a `get` of 1.7 GB peaked at 114 MB. That gives back part of the gain above.

With 7.2 GB, a limit of 1 GB on memory and its cache, and a load average of 180, receiving took 0.82 CPU s/GB. The decode took 24.2 s and
3.7 CPU s/GB, and the files took 1.020 times the title. The final code, at a load average of 47, took 0.86 CPU s/GB to receive, and 22.9 s,
3.4 CPU s/GB and 77 MB to decode. Just before, the disk read and wrote 0.66 GB/s, at which one read and one write take 21.9 s. The whole `get` of 2.5 GB took 5.1 CPU s/GB in a build with debug assertions,
and 1.022 times the title. **So the targets for time and CPU were missed on this machine**, and those for memory and disk were met. A title
under about 2 GB takes more than 1.03, as one generation is over 2% of it.

## Not reading the file back

Every decoded block is proven just before it is written, and the sync reports a failed write. What a read-back adds is finding
another program's writes. Checking the file's change time around each of our own writes would miss those that fall inside one, which
in a decode is half the time. A lease held throughout would block the other program and raise a signal.

So the sink watches for any writer closing the file, and at the end takes a lease for a moment, which fails if anyone still has it open.
`truncate(2)` needs no descriptor, but leaves the file short or with a hole, and both are checked. A reader, such as a virus scanner, does
not count. On any doubt, on a file system that is not local, or under 32 MiB, the file is read back as before. A disk that loses a write
and reports success was then no longer caught, which [a later design](decode-speed.md#reading-back) mends.

## Storage that applications already have

A `Sink` of 0.2 has no scratch space and can't be read. Sending it everything by unicast would have been safe for the console and
ruinous for the fleet, so the library keeps rows in a private temporary folder, and copies unicast blocks there as source rows. Blocks
from an earlier run can't be read, so the decode comes up short by that many and the generation is received whole.

## Tests that were replaced

- `a_lost_record_costs_no_block_and_each_damaged_block_a_few` and `a_partial_file_of_unknown_bytes_is_given_up_after_one_round` tested the
  sampling of proofs, which the hash list replaces. `a_lost_record_costs_only_the_spans_that_are_damaged` and
  `what_another_title_left_gives_its_room_back` take their place. A lost record now costs the blocks of a span that is held only in part.
- `sixteen_channels_reserve_a_small_part_of_any_file` went with reservations in the partial file, which strided writes would double.
  `rows_become_a_file_and_make_way_for_its_blocks` bounds the room that all the files take.
- Tests that waited for proven bytes now wait for received ones. The hanging disk's backlog is awaited at 30 MiB received, where it was
  32 MiB proven, since the backlog counts whole buffers.
