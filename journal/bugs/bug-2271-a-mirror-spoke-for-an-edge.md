# Bug 2271: a mirror's 403 was taken for a moved branch

**Found by** a tester of mirrors, in two forms.

**What happened.** In an outage, a bucket answered 403 for a build that only the fleet had yet. The install threw away half of that build and installed the mirror's older one. And a launcher whose header had expired fetched the same index for ever, and was never told to renew.

**The cause.** The mirror's client turned a denial into the refusal `NotEntitled`. From an edge, that means that the branch may have left the build, so the install began again from the index and dropped the event that named the denial.

**The fix.** A denial is now only `Wait::Mirror(Denied)`. The old guess had served two real cases, and each now has its own evidence:

- A platform may deny a build that its branch has left. If the mirror named the build, the client reads the branch file again after a part fails, and starts over only if that has another index. If the fleet named the build, the mirror is never asked.
- A patch of another build may be denied for good, and the full title must then do. The client gives the patch up only while the wanted build's own marker still comes, so an expired header no longer costs a patch.

The download is told both facts, as its `Goal`.

**The cost.** A failed part costs one more small request, and a denied patch gives way after 2 s and not at once. A launcher no longer gets `Refused(NotEntitled)` from a mirror.

**The tests** are `a_denied_part_is_reported_and_only_a_new_index_moves_its_branch`, and `outage-swaps-the-fleets-build-for-an-older-one.py` and `denied-install-is-never-told-to-renew.py` in `tests/regressions/mirror`.
