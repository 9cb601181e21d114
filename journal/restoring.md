# A restored fleet must not let anyone back in

## The problem

In the operator trial, restoring every `data_dir` from before a `revoke` let that console in again, with no sign. Withdrawals, delayed
releases and removed token keys are lost in the same way. The survey in `old-disks.md` can't help: every edge answers, and all agree.
Two things are missing. The fleet must *notice* a restore, and something outside its disks must *know* what came after the backup.

## Noticing

None of the first four was built, as each fails on paper.

| Option | Why or why not |
|---|---|
| Commands `backup` and `restore` with a file format of their own | Safe only for those who use them. The trial's operator used `cp`, as any backup program would |
| Wait for the operator whenever the whole fleet restarts | Catches everything, but a power cut at night would become an outage until morning |
| The same, only if the log is over an hour old | A long power cut still needs a person, and a fresh backup is missed |
| The file's ctime | `chown -R`, which the install steps use, changes it |
| The log holds its file's inode and birth time, and a file's name beside it counts writes | Kept. A restore either makes a new file, or overwrites in place and leaves the newer name |

`old-disks.md` set the inode aside because a rollback below the file system keeps it. That is still so, and the survey still assumes the worst.
But here a check that catches most restores is worth having, since the alternative catches none. The case that is left is in `docs/operators/backup.md`.

The first plan was for a restored fleet to commit no epoch. But edges catch up by the leader's clock, which starts with an epoch, and `revoke` waits for
one. So the hold is a flag in the catalogue, committed before the first epoch, which the one function that admits consoles checks.

## Knowing

The operator's folder is the only thing that outlasts the edges' disks and is in hand at every change. The hard part is to tell a change that the fleet *lost* from
one that another operator has since *reversed*: replaying the second would withdraw a title again behind their back.

| Option | Why or why not |
|---|---|
| Compare the record with the catalogue | Can't tell the two apart |
| Record each change's log index and term | A fleet that was rolled back uses both again |
| A revision number in each title | Changes what stored commands do, and needs more for each kind of change |
| A random mark in the log after each change | Kept. One rule covers every kind, records from several folders can be merged, and the check reads only file names |

Only changes that keep something from consoles are made again. Two records may be replayed in either order, and an old undo must not win over a newer revocation.

## Undoing a revocation

Three pieces of recovery assumed that revocations only grow: an edge's queue outlives its caller, uncommitted entries are submitted again, and a contradicted edge
passes on its whole list. Each would have cancelled an undo. Worse, an edge that missed an undo and came back to a snapshot would have called the fleet contradicted and stopped.

Times of day would order a revocation and an undo, but a clock that is behind would then drop a revocation. A count of undos for each console needs no clock, and
where two histories disagree it errs toward keeping the console out. `tests/undoing.rs` in `tidecast-fleet` plays each case.
