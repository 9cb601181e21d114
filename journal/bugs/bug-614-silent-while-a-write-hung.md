# Bug 614: no event came while a sink's write hung

**Found by** a reading of the fix for [bug 610](bug-610-application-waited-for-the-disk.md).

**How it showed.** With one write held up, the application heard nothing for as long as that lasted.

**Cause.** Writes ran on the thread that tells events. Only `open`, `confirm` and `finish` had been moved off it.

**Fix.** A sink that gives `as_send` now does all its work on another thread, as the library's own sinks do. Each event is passed to the caller's thread, and the sink waits for it as before. That thread tells `Waiting` once a second has passed with no event and no break in the work.

**What failed.** Under a limit of four processes, the new thread left none for the network, which an older test caught. So it is not started under a limit of less than 32, and a write that hangs is still silent there.

**Cost.** One more thread for each download, and two switches for each event. A sink that must stay on the caller's thread, such as a storage in C, still holds events up while its own code runs. The manual says so.

**Test.** `an_application_is_told_of_a_write_that_hangs`, which failed without the fix.
