# Bug 604: an update in place changed a file that was in use, and kept no progress

**Found by** the testers of the console, of folders and of leads.

**How it showed.** A game that started during the download read a mixture of two versions. A second download to the path was let in. After Ctrl-C at 48 of 60 MiB, all 60 came again.

**Cause.** The sink looked at the file only as it was made, took no lock, and kept its blocks in a file with no name.

**Fix.** It takes the lock that `FileSink` takes. Just before it writes, it repeats every check, compares the file's stamp, and takes a lease so that a program that opens the file waits. Blocks wait in `PATH.partial-new`, which the next download searches as an old version, and which `paused` and `discard` know.

**What was rejected.** Keeping them in `PATH.partial` at their own offsets. Where files have no holes, that takes the room of a second copy.

**Cost.** One more kind of working file. Linux breaks a lease after 45 s, so a program that opens the file during a longer write gets in.

**Test.** The tests in `tidecast-builds/tests/in_place.rs`.
