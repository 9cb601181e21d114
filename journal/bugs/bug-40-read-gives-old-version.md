# Bug 40: a read during a download gave the previous version's bytes

**Found by** the tester of the clients, through the C library.

**How it showed.** Version 1 was cancelled with its first MiB proven. A download of version 2 to that path, with version 2's hash pinned, gave version 1's bytes to 2,309 reads over 7.8 s, while it waited for its release.

**Cause.** `FileSink::new` proved the partial file against the hash in its own resume record, and filled the reader at once. The bytes were proven, but against a hash that nobody had asked for.

**Fix.** The reader shows an object only once it is the wanted one: from `open`, or from the new `Sink::begin` if the download pins that very hash. A read that overlaps a change of object returns
nothing, since it goes block by block and could have mixed two versions. `proven_bytes` still counts what was left, until a download begins.

**What was rejected.** Hiding the bytes only when `run` starts, which would have kept reads with no download working. A game starts its download on one thread and reads on another, so the reads that win that race would
still be wrong. Adding the hash to the C calls was rejected too, as it leaves the default unsafe.

**Cost.** A program that read a partial file with no download must now start one with the hash pinned. That needs no network.

**Tests.** `what_an_earlier_download_left_is_read_only_once_it_is_known_to_be_the_wanted_object`, and the reader of the seeded test in `tests/storage/mixed.rs`. Both fail with the fix taken out.
