# Bug 2286: the branch files and stored refusals of 0.7 were not read

**Found by** a tester who ran the released 0.7 beside the fixes. We had taken the code at the start of this round for 0.7's, and it was two commits later. No release had these faults.

**What happened.** A launcher could not install from an export that 0.7 had written. A step took 0.7's branch files for the studio's own, so it left a removed branch up and missed a restored backup. And an upgraded launcher forgot every refusal that 0.7 had stored.

**The causes.** The list of a build's branches had been added to the branch file as a required field. Refusals had been moved under a hash of the name's mark, so that they could be found by the marks in that list.

**The fix.** Both lists are optional. Refusals are in 0.7's files again, so each version sees and lifts the other's, and a second small file leads from a mark to its name's file. Reading the old files beside the new would have been simpler, but 0.7 could then neither see nor lift ours.

The same tester lost a withdrawal by 0.7 in a restore, since 0.7 does not write `tidecast-last-step`. A step now also refuses a catalogue if branch files are later than both it and that file.

**What is left.** A refusal that 0.7 stored does not cover other branches. An export that 0.8 has never written to, or that has no branch file, still can't show a lost step of 0.7's.

**The tests** are `a_branch_file_of_0_7_has_no_lists`, and the five scripts in `tests/regressions/upgrades` that have an export or a ban of 0.7.
