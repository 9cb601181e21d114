# Bug 363: `get` panicked under a limit on processes

**Found by** the tester of the console's files.

**How it showed.** Under `ulimit -u 1`, `get` panicked. The libraries did not, but said only "Resource temporarily unavailable".

**Cause.** `get` started its download with `thread::spawn`, which panics if it fails. The libraries passed the system's error on as it was.

**Fix.** Every thread that a download can't do without gives one error, which names the limit. What is stored stays.

**Cost.** None.

**Test.** `under_any_limit_on_processes_get_finishes_or_names_the_cause`, which fails without the fix.
