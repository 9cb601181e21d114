# Bug 363: `get` panicked under a limit on processes

**Found by** the tester of the console's files.

**How it showed.** Under `ulimit -u 1`, `get` panicked. The libraries did not, but said only "Resource temporarily unavailable".

**Cause.** `get` started its download with `thread::spawn`, which panics if it fails. The libraries passed the system's error on as it was.

**Fix.** Every thread that a download can't do without gives one error, which names the limit. What is stored stays.

**Cost.** None.

**Test.** `under_any_limit_on_processes_get_finishes_or_names_the_cause`, which fails without the fix.

**Threads that it can do without.** The tester of this fix found that a home with no UDP, and no thread left for HTTPS, was told that no edge answers. A download that could not start such a thread, or one to look up a name, now says so and keeps trying.
`a_limit_on_processes_that_leaves_none_for_https_is_not_blamed_on_the_edges` fails without that.
