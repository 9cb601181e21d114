# Bug 2416: `issue-studio` neither showed a loss nor witnessed its own change

**Found by** a tester of the operator's tools.

**How it showed.** After a studio was issued and the fleet was restored from before that, `status` exited 0. The command also exited 0 on a fleet that had lost changes.

**Cause.** It shared its frame with `issue-admin`, which changes no history, and so never compared or updated the folder's copy.

**Fix.** It runs within `change_both`, like every other command that changes both the folder and the fleet.

**Test.** `tests/regressions/history/issue-studio-neither-shows-nor-witnesses-a-loss.py`.
