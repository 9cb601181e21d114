# Bug 1127: `replace-edge` made only its first half while the archive was down

**Found by** the tester of upgrades and changes of edges.

**How it showed.** At the same address with a site, it exited 3 before it had revoked the old certificate, so the old machine served again. At a new address it added the new edge, and never removed the old.

**Cause.** Exit code 3 says that the fleet has the change, but the command stopped at the first of its steps that was not confirmed.

**Fix.** It goes on after a step that the fleet has taken, and its last step gives the exit code. It names the folder to install in any case.

**Cost.** None.

**Test.** `a_replacement_that_waits_for_the_archive_is_made_whole`. It was seen to fail without the fix.
