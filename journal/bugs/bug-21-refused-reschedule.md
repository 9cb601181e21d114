# Bug 21: a `reschedule` that was refused ended an embargo

The tester of the operator's commands found it, with no fault: publish for 48 hours on, withdraw, and `reschedule --release-in 0s`. The command exited 1 with "is withdrawn", and a plain `publish` then released the title at once.

The log applied the new time, and the client turned the answer into an error afterwards. `stamps::the_entries_of_0_3_are_applied_as_it_applied_them` proves that cause, and also keeps it: stored entries are applied again at each start, so the old command could not be changed.

New edits are `Command::Stamped`. The log refuses a reschedule of a withdrawn title, and makes every edit on a copy of the state that it keeps only on success. Looking for the same mistake showed three more:

- A refused edit was still noted by the guard, so a mistyped `reschedule` could defeat a `publish` that was under way. That accident was also all that stopped a late copy of a refused call from succeeding. The log now remembers its last 1,024 refusals by their marks.
- Any error deleted the intent, even one that came after the title was listed. A command now asks the log for its mark first.
- A `publish` that another command overtook just after the listing read as a refusal. It now says that it took effect.

It costs one cheap copy of the state for each edit. Tests: `stamps::a_refused_reschedule_leaves_the_release_time` and `stamps::a_late_copy_of_a_refused_edit_is_refused_too_and_a_refusal_overtakes_nothing`. The random histories of bug 22 also check that no refused edit changes the catalogue.
