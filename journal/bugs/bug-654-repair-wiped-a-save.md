# Bug 654: every run wiped a save that had begun as a file of the build

**Found by** the tester of leads.

**How it showed.** Both builds shipped an empty save slot. The update put the empty slot back, with no copy and no word.

**Cause.** The manual promised both repair and that saves are never written. Nothing on the disk tells a save from damage.

**Fix.** A differing file is kept as `NAME.yours-N`, unless a copy there has its bytes, and the application is told. Only a file of over 64 MiB is repaired in place, and only if a piece of it is still the build's.

**Cost.** A small damaged file leaves a copy, and needs its room. A save of over 64 MiB that shares a piece with the shipped file is still overwritten, though the application is told.

**Test.** `a_save_that_began_as_a_file_of_the_build_is_kept_but_only_once` and `a_long_file_is_repaired_in_place_only_if_some_of_it_is_the_builds`.
