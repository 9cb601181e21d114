# Bug 675: a save that had grown past 64 MiB was wiped as damage

**Found by** the tester of clients.

**How it showed.** A build shipped a blank world of 2 MiB. The player's had 70 MiB, of which one was still blank. A plain `get` cut it back, and kept no copy.

**Cause.** One equal piece made a long file the build's, even a piece of zeros. And the limit went by the player's file, though to keep that costs only the room of the build's.

**Fix.** A file is repaired in place only if both builds' files are over 64 MiB too, and most of its pieces are theirs. Pieces that are all 0, all 255 or unreadable don't count.

**Cost.** A pack that is mostly damaged needs room for a second copy. A save that differs little from a template of over 64 MiB is still repaired, as the manual says, since nothing tells it from a damaged pack.

**Test.** `a_long_save_is_not_taken_for_a_damaged_file_of_the_build`, which failed without the fix.
