# Bug 2120: a mod that was written through a mapping was overwritten

**Found by** the tester of installs.

**How it showed.** On tmpfs, a tool patched a pack of over 64 MiB through `mmap` while an update downloaded. The update had read that pack earlier in its run. It overwrote the mod, kept no copy, and exited with 0.

**Cause.** A long file was not hashed again after its move if the move had changed its stamp. We took that to prove that the disk shows every write. But tmpfs has a change time, and a write through a mapping moves no time there.

**Fix.** The exception is gone, and every byte that leaves is hashed after the move. A list of the file systems that can be trusted would have been one more guess.

**Cost.** A full check reads a long file that it changes once more, from the cache if that has it. A quick update of an untouched folder already read it only after the move.

**Test.** `a_mod_that_changes_no_time_is_kept_though_the_file_was_read_before_it`, which fails without the fix.
