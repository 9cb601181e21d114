# Bug 706: a branch moved to a withdrawn build, and a launch that was called off still released one

**Found by** the tester who followed up the other reports' leads.

**How it showed.** A branch made its scheduled move after the build's withdrawal, so its players could install nothing. If the move was called off by hand and the build was brought back, it went out at the old time.

**Cause.** A withdrawal looked at no branch, and a move skipped withdrawn titles when it set release times.

**Fix.** The entry that withdraws a build calls off every coming move to it, and holds it if it is unreleased. Moves set the times of withdrawn titles too. `withdraw` names each branch that it has called off, and warns of one that names the build now.

**Cost.** One more read before a withdrawal, which goes to every edge at once.

**Test.** `a_withdrawal_calls_off_every_coming_move_and_its_release` and `a_move_that_is_called_off_holds_its_build_even_if_that_is_withdrawn` in `crates/tidecast-fleet/src/history/builds/tests.rs`. The model in the seeds found that the first version held a build for good if one branch both named and awaited it.
