# Bug 1444: what a tester found in kept pieces and spare names

**Found by** the tester of folders, in the changes for [kept pieces](../kept-pieces.md) and [bug 1440](bug-1440-uncopyable-file-replaced-a-save.md).

| How it showed | Cause | Fix |
|---|---|---|
| An update was killed while it set saves aside. 0.6 then finished it with exit 0, and the saves were gone | The journal had a new kind of step, and lacked a field of the build's names. 0.6 took it for damaged, undid nothing, and emptied the work folder | The spare name is one more field of a move, which 0.6 skips. The other field is written again |
| `put-back` named only a hash, which `get` does not take | It looked for the name in the record inside the folder, which one of 0.6 lacks | The update hands over every name that it knows |
| A full disk was asked for 30 MB, and then for 11 more | The figure for a download that did not fit left out the pieces, and the copies on exFAT | It adds what the survey has found |

**A wrong guess.** We had thought only of this version reading the journals of 0.6. But a launcher can be rolled back too. The first fix mended only the step, and the test still failed.

**The cause under the first.** A journal that really rots after such a kill lost those files in the same way. Now each taken file that is not wholly a build's is then set aside, as `rescued.yours-1` if its name is not known. At first that also kept every half-freed pack, which an older test caught. So an empty file now marks the time in which files are unconfirmed, and only then are any kept. `a_save_survives_a_kill_at_any_step_though_the_journal_then_rots` fails without this.

**A patch that did not fit** was still refused before the folder was read, so that figure left out a mod. Such a refusal now takes a survey first. It adds a long file's differing pieces twice, as they are kept and also fetched anew, and the whole of any other changed file. To use the plan's figure instead would have asked for a second copy of a modded pack. `a_patch_that_does_not_fit_asks_for_the_room_of_a_mod_too` fails without this.

**Tests.** `earlier-release-finishes-a-killed-update.py` and `full-disk-asks-once-for-a-mod-of-0-6.py` in `tests/regressions/installs/`, which both fail without the fixes.
