# Bug 1006: `withdraw` of a branch's name exited 0

**Found by** the tester of the record of commands, by reading.

**How it showed.** If an interrupted publish had once used the name, the command succeeded, and the branch went on giving its build.

**Cause.** The withdrawn parts of that publish made the name count as a build's.

**Fix.** The leader refuses, and says that the name is a branch.

**Cost.** None.

**Test.** `a_branch_is_not_withdrawn_though_an_interrupted_publish_once_had_its_name`, which was not run on the old code.
