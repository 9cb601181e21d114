# Bug 705: `--hold` was ignored for a name that had been published

**Found by** the tester of a studio's season, and then the tester of the fixes for players and studios.

**How it showed.** A build that had been withdrawn at once was published again with `--hold`, and went out to every player.

**Cause.** The command kept a listed name's release time, and never looked at the flag.

**Fix.** The leader is told of the hold. It keeps the build from players until a branch comes to it, unless the build is out or a branch names it now. `publish` warns in that case.

**What else was weighed.** The first fix spared any build that was listed, or that a branch remembered. The second tester got a build out in both ways. A missed launch can be mended and a leak can't, so the latest command now wins.

**Cost.** Repeating an old `publish --hold` takes away a release time that `reschedule` has set since, if no branch awaits the build. The command says so.

**Test.** `a_hold_takes_a_build_that_players_do_not_have_and_spares_one_that_is_out` in `crates/tidecast-fleet/src/history/builds/tests.rs`.
