# Bug 2274: a repeated import undid a withdrawal or a release time

**Found by** a tester of mirrors.

**What happened.** An import stopped before its index, the operator withdrew the build, and the job's next run released it. A repeated import also turned a release time into a hold.

**The cause.** `import` looked for a withdrawn index, and an unfinished build has none. It also asked for a hold whenever it was given no time.

**The fix.** An import with no `--restore` tells the leader to keep any withdrawal. The leader knows of one even with no index, since its guard notes every name that an edit has touched. The command asks for a hold only if the build is new or withdrawn. That needs nothing of the leader: the command looks after it has taken its stamp, so the guard refuses its index if anyone has changed the build since. For the same reason the second look before the index was needless, and has gone.

**Why there is no new format.** A leader of 0.7 skips the new field. Requiring a format would refuse every import until the last edge was upgraded. Instead the command also refuses a build that has a withdrawn part and no index, which saves the upload too. Under a leader of 0.7 that misses one case: all of the withdrawn parts have since been listed again, as a later build's patches back.

**The tests** are `an_import_is_refused_a_withdrawn_build_even_if_that_never_had_an_index`, and `import-undoes-the-withdrawal-of-an-unfinished-build.py` and `repeated-import-calls-off-a-release.py` in `tests/regressions/mirror`.
