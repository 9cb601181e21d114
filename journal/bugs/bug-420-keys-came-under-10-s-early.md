# Bug 420: members got keys under 10 s early

**Found by** the tester of the core, who saw two keys come 9.2 and 9.8 s early.

**Cause.** It needs no fault. The fix of [bug 18](bug-18-revoke-is-late-through-an-election.md) handed keys out from 14 s before their use, where it had been 15. A member that had just reported got its key over 4 s later.
That change also rewrote the manual's "at least 10 s" as "9 to 14 s". By the same arithmetic 0.3 had 0.5 s to spare, so an election at the wrong moment broke the promise there too.

**Fix.** A member whose report is not yet due is sent its key unasked, 10.25 to 11.5 s early, unless its link is jammed. An epoch is committed 14.6 s early, and edges still hand it out from 14 s.
So a commit may be about 4 s late. The manual has its promise back.

The earlier commit also mends a tester's script, which cuts an edge off 4 to 5.5 s into an epoch so that it misses the commit. With that at 6 s, 7 of 9 set-ups failed. At 5.4 s, none of 10 did.

**Cost.** `revoke` took up to 14.9 s and the lockout 24.7 s in eight freezes and kills of the leader, where they had taken 14.2 and 24.0 s. A command that needs over 0.15 s to reach an edge can now pass 15 s.
The tester of the fix measured 15.4 s from 60 ms away. That is a known issue, which `a_revocation_from_afar_still_takes_over_15_s` shows.
The [2 s check of the lease](../waking-with-stopped-clocks.md) does not close it. `revoke` could skip an epoch that is committed and not yet handed out, but only if no edge can hand it out later. An edge that has that epoch, misses the ban
and still hears its peers' clocks keeps its lease, and gives its members their keys. So the command would have to hear from every edge, dead ones too.
A frozen sender's deadline is 400 ms, where it was 500, to stay within 25 s. Some members report a little sooner, which was not measured.

**What failed on the way.** Any change in the keys' times reshuffles the simulations, and some of their tests have no margin. No test was changed, and this form was kept as the first that passed them all.

| Form | Result |
|---|---|
| Handing out from 14.55 to 14.65 s | A flood of forgeries cost 2.41 for a bound of 2.4, which three of eight fleet sizes exceed anyway. The seed of a late forgery passed |
| Sending unasked at 10.6, 10.75 or 11 s, with no spread | Seed 9000111 of `collapse` had a silence |

With that seed's fault moved in steps of 10 ms, 4 of 24 runs had a silence at 10.75 s, and 1 of 24 with no such rule. At 11 s, 3 of 130 seeds failed, against none before.
So the rule may make the known silences on a collapsed link a little more common. With the form that was kept, and other changes of the same day, 1 of those 130 failed.

**Test.** `a_member_gets_each_key_10_s_early_whenever_it_reports_and_through_an_election`.
