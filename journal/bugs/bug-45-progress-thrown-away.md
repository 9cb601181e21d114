# Bug 45: a cancel or a power cut threw progress away

**Found by** the tester of the clients.

**How it showed.** In three ways. A cancel as a decode began, with 120 MiB free, cost all 44 MiB of a title. A power cut 1 s into a hotfix cost 67 MB of synced rows. With an application's own storage, a cut after 22 s cost all 71 MiB.

**Cause.** Unless there was room for two generations, a decode dropped its rows before it wrote its blocks, even if it had been stopped, and then wrote nothing. A hotfix synced its tallies but not its new header, and the
next run took the marked rows for a second hotfix and dropped them. Only the file sink's checkpoints ever synced rows.

**Fix.** Rows go first only if one generation would not fit, and never once the decode is stopped. If they have gone, the generation is written to the end, and `Storage::close` hands the sink those last blocks. The carry-over
can be repeated, and syncs the tallies, the header and the hash list in that order. A `ScratchFile` syncs itself every 2 s, so the rows of the C library, the temporary folder and a relay are covered alike.

**What was rejected.** Syncing from `Storage`, on the sink's thread, which would hold up the writes, and on one thread the network too. The first fix also let a disk with less than a generation to spare use channels.
Kills at random moments on such disks then lost a generation, and a channel brings that back only among all the others: 97 MB for a title of 115. Such a disk now gets unicast.

**Wrong guesses.** The seeded test first failed on a cancel. It had cut the power before it let go of the sink, which is a power cut and may cost the last half second.

**Cost.** One more thread for a download that has rows. A cancel on a tight disk waits for up to 48 MiB of writes. The three cases now fetch nothing again, take 58 MB in place of 109, and keep 66 MiB of 71.

**What is left.** If another program fills the disk to within one generation after the rows have come, a crash between the rows' going and the blocks' sync still costs that generation. There is no room for both.

**Tests.** `tests/storage/power_cuts.rs`, the two tests of a cancel in `tests/storage/room.rs`, and the seeded test. The tests of a cancel, and that of rows being synced as they come, each fail with their part of the fix taken out.
