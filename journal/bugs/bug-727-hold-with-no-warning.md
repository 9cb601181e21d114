# Bug 727: a hold that a branch defeated gave no warning

**Found by** the tester of the record of commands.

**How it showed.** `publish --hold` of a build that a branch named, and that was put off, said nothing. The build went out at its old time.

**Cause.** A hold spares a build that a branch names, and the manual says that `publish` then warns. It warned only if the time had passed.

**Fix.** It warns whenever the build is not held, and names the time. Holding it was rejected, since a job that is run again would then stop a live branch for good.

**Cost.** None.

**Test.** `a_hold_that_a_branch_defeats_names_the_time_of_the_release`. It was seen to fail without the fix.
