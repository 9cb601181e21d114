# Bug 2107: a gateway found a rotten block only after its response's head

**Found by** the audit, in the run of CI after the fix of bug 2106.

**How it showed.** The audit had cut a stored title short, while the fleet had no majority. A request got 200 at once, and then no byte and no error for 11.3 s.

**Cause.** The head went once the store's list had the first block as proven. The block was read only afterwards. It then had to be fetched again, which no edge would do, and it was too late for an error's status.

**Fix.** A response reads its first block before its head goes. If that fails, it waits for the block as for any that it lacks, and gets a status that says why within 9 s.

The first form of the fix changed nothing, for two reasons. It read one byte, which came from the reader's copy of its last block. And a response that goes by way of memory sends its head when that time is up, since its next try would start from nothing. After rot the next try mends the store, so that no longer applies there.

**Cost.** Each response checks its first block once more. That was not timed.

**Test.** `tests/regressions/connectors/gateway-is-silent-after-the-head-of-a-rotten-title.py`.
