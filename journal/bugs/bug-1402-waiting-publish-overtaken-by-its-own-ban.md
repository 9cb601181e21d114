# Bug 1402: a lost publish that waited for the format was overtaken by its own restriction

**Found by** the tester of the fleet.

**How it showed.** A fleet was restored from the backup that was taken just before its upgrade, and an edge returned with a studio's later publishes. One that had been rescheduled never came back. One that had been withdrawn did not bind its name, which then took other bytes.

**Cause.** Orphans are proposed with the publishes first, since any edit of a title overtakes its returning publish. A studio's publish needs format 2 and waited for it, while its restriction needs only format 1 and went ahead. The restored fleet is always at format 1 then, as the absent edge held the rise back.

**Fix.** A restriction waits behind its title's publish while that title is not up, since it then takes nothing from any console. It does not count as a lost ban meanwhile, or the edge's copy would count toward no confirmation until the last upgrade. A title that is up is restricted at once.

The other way was to let no returned restriction overtake a returning publish. But a withdrawal from one lost history must still stop an older publish from another.

**Test.** `a_lost_publish_that_waits_for_the_format_is_not_overtaken_by_its_own_withdrawal` and `publish-of-a-later-format-is-overtaken.py` failed without the fix.
