# Bug 838: downloads that had what they wanted counted as failed

**Found by** the testers of what an operator reads and of crowds.

**How it showed.** A gateway that served a title from its store raised the alarm in `watch`. So did every console of a release that was put off, though all were connected and waiting.

**Cause.** Any session that ended without the whole title had failed, unless a new session began. A wait was no session.

**Fix.** A console's last report says whether it leaves because it needs nothing, and one that hangs up while idle now sends such a report. A console that waits has come back. That alone did not mend the gateway, whose look-ups of a name leave before any report. Their hello now says that they only look. The edge could have guessed that from their silence, but a console whose disk is full leaves in the same way.

**Cost.** One report before an idle console hangs up. A console of 0.5 does not say so, and a gateway that is killed within 2 s of its last answer still counts.

**Test.** `a_console_that_leaves_because_it_needs_nothing_has_not_failed` and `a_console_that_is_sent_back_to_wait_has_not_failed`.
