# Bug 24: the admin's clock ordered the record, so `restore` dropped a revocation

The tester of the operator's commands showed it twice: with a clock that was set back between `unrevoke` and `revoke`, and with a `revoke` that ended while a long `unrevoke` was still running. Each time the file of the undo sorted last, and `restore` took the last.

An undo now names the marks of the revocations that it found, and cancels only those. Each batch of a list has its own mark. No ban depends on the time in a file's name.

`unrevoke` makes one more read for each 16,384 consoles. `restores::no_history_loses_a_ban_or_is_advised_to_undo_one` shuffles the facts and overlaps the commands. Bug 22 has the design.
