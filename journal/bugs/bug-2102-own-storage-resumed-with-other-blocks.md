# Bug 2102: a program's own storage resumed with another provider's blocks

**Found by** the tester of clients.

**How it showed.** A C program kept its list of blocks with the title's hash, as the manual said. It began at a provider with blocks of 64 KiB and went on at one with 128 KiB. The download succeeded with 34 of 96 MiB wrong.

**Cause.** The contract was wrong. A block's length goes by the provider's slowest line, so one hash has several. The library's own sinks knew that, and no document said it.

**Options.** To show programs one fixed length of block would make the old words true, but would misread every list that 0.7 has stored. To hash the whole title at the end would keep the caller's thread for minutes, with no events and no cancel.

**Fix.** If the storage has a `read`, the blocks that it claims at first are searched as an old version is, in the background and against the hash list. `write` is called only for a block whose stored bytes differ. The header and the manual now name `block_length` too.

A second tester found that the search's reads then overlapped those before a write, which a `read` that seeks can't bear. One lock now keeps all its calls apart, and `own-storages-read-is-called-twice-at-once.py` shows that.

**Cost.** Such a resumed download reads what it holds twice, the second time from the cache.

**What is left.** With no `read`, and in the portable calls, the library can't see the bytes. Such a program must compare `block_length`, which the changelog says.

**Test.** `tests/regressions/clients/own-storage-resumes-with-wrong-bytes-at-another-provider.py`.
