# Bug 38: interrupted commands left no warning, or a wrong one

The tester of the operator's commands found three faults. An interrupted `unrevoke` had let 81,920 consoles in with no record or warning. An interrupted `token-key remove` could not be run again, so its warning stayed. And `status` now and then warned of a command that was only running.

Only some commands wrote an intent, each in its own way, and an intent had its name before it was locked. Every edit now goes through `Recording`, and a long list writes the intents of all its batches first. An intent is locked before it has its name. A later command from the folder takes out of the older intents whatever it has changed, and may be a repeat that finds nothing left to do. A second tester's bug 171, in which one `publish` tripped on another's intent, went with it.

Tests: `records::an_interrupted_command_can_be_run_again_and_undoes_no_newer_one`, and `record::tests::only_the_intent_of_a_command_that_has_ended_counts_as_interrupted`.

**Since the archive,** folders keep no records, so `status` can't warn of an interrupted command. A check found that a killed `unrevoke` of a long list again left no sign. Both commands now say, before a list of several parts, that it must be run again if it is interrupted.
Making a list one change would need the history to hold parts that are not yet in force. That was not built.
