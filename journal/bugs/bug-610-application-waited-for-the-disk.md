# Bug 610: the application heard nothing, or could not read, while the disk was busy

**Found by** the tester of the console.

**How it showed.** No event came for 18 s of a last read-back. A read of proven bytes took as long as a frozen write.

**Cause.** The sink read the whole file on the thread that tells events. A read through the cache had to wait for its turn after direct writes, since both use one descriptor.

**Fix.** A sink that gives `as_send` is opened, confirmed and finished on another thread, while the caller's tells `Waiting` every second. A read uses the descriptor in whichever mode it is, through an aligned buffer if it must.

**What was rejected.** A second descriptor for reads, which would have ruled out the lease that the sink then held.

**Cost.** A short-lived thread for each of those calls. A read during a direct write goes to the drive. An application's own storage still holds events up while its callbacks run.

**Test.** `events_go_on_for_as_long_as_a_file_sink_is_busy` and `a_read_does_not_wait_for_a_direct_write`.
