# Bug 346: a command that was killed while it wrote its intent left no warning

**Found by** asking why the script of bug 27 no longer got through its set-up. It kills `publish` as that locks its intent.

**How it showed.** `status` gave no warning, where 0.3 did, and a temporary file stayed in `changes` for good. Nothing had been sent to the log, so no change was lost.

**Cause.** Since bug 38, an intent gets its name only once it is locked and synced. Nothing looked at the files that had none yet.

**Fix.** Such a file is now a draft, which has its future name in its own. Whoever finds a draft that stays unlocked for 2 s gives it that name if it is a whole intent, and removes it otherwise. A command that was only paused writes it again.

**Cost.** The first command after such a kill takes 2 s longer.

**Test.** `record::tests::so_does_a_whole_intent_that_a_killed_command_had_not_yet_named`. It fails without the fix, as the script did.
