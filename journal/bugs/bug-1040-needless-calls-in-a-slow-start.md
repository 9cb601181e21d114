# Bug 1040: a start from a slow archive waited for calls that it did not need

**Found by** tracing the open bug of distant NFS ([bug 782](bug-782-three-that-stay-open.md)).

**How it showed.** With 2 s for each call, a simulated start took 13.5 s.

**Cause.** Two time limits assumed a quick archive. The founder stood down while its voters were still reading its `Start`, and it began its routine looks between the writes that consoles were waiting for.

**Fix.** Both limits grow with the time that the last request took. The same start takes 10.5 s. Real NFS was not measured again.

**Cost.** With such an archive, a founder whose voters have died waits up to 6 s for them.

**Test.** `a_start_waits_for_only_four_calls_in_a_row_once_it_has_listened`. The same start missed its limit by 2.5 s before the fix.

## What stays open

Four calls are left: the founder writes the `Start`, the voters read it, the founder finds it again once they have synced it, and it marks the first epoch. The last two could be one, if the first epoch were proposed before its number is confirmed. That would weaken the rule that keeps epoch numbers apart, so it was not built, and the test of 10 s is still expected to fail.

Nothing was built for the two open bugs of clones. Both copies have the same bytes and get the same answers from the archive, so a rule that lets the real fleet keep its turn lets a clone keep it too. And a copy that has no answer from the archive can't know that the other has let a release out.
