# Old faults, new design

The archive removed `restore`, records and holds, which many tests of the commands drove. Each fault is still played. The promise is stricter: where the fleet had to be held until its bans were made again, it must now have every change with no command.
All tests here are in `crates/tidecast/tests/commands`, unless another place is named.

| Old tests | Their fault | Now |
|---|---|---|
| `backups`: a restored fleet serves nobody, and one restored disk needs no operator | Old disks, files restored in place, one backup with empty disks | `rollbacks`: a restored fleet has every ban from its first answer |
| `backups`: a console holds a fleet (two), and all of `resuming` | Whole machines rolled back, with bans by admins whose folders are copies, old, revoked or gone | `rollbacks`: machines and folder that are restored together |
| `records`: all on bans, lifts, keys, relays, names and takeovers | Two admins' changes in any order, and then old or empty disks | `rollbacks`: every kind of change by every admin |
| `backups`: a revoked admin stays out, and a held fleet can remove an edge. `records`: removed edges | A restore from before either | `rollbacks`: a revoked admin and a removed edge stay out |
| `backups`: long outages (two), and an interrupted command | A power cut, and a killed `revoke` | `rollbacks`: most voters serve again after a power cut |
| `records`: an interrupted command can be run again | A lost answer | `rollbacks`: a command whose answer was lost |
| `backups`: the copies of a title whose return was lost | The same | `rollbacks`: the copies of a title that was withdrawn and brought back |
| `upgrade`: four on holds. `records`: those on the files of 0.3 | An old log that may lack a change | `upgrade`: a fleet whose logs lack a recorded change is refused |
| `edges`: status names `continue-without`, and an edge that has not joined | A restart while another edge is down | The same faults, which now need nobody |
| `disks`: the record can't be read | The same | The folder's copy can't be read |
| `tidecast-edge`: a command has seen the longest log in reach | `revoke` begins at a stale edge | That revocation is not void |

Three tests of certificates moved from `records` to `certificates`. The test of a log of version 1 moved to `tidecast-migrate`. The audit's drill still asks every edge after a restore, and no longer expects a hold.

## Promises that ended

- A command that is killed before the fleet has its change leaves no trace. `status` used to warn of it, and `restore` finished it. The tests of intents went with that.
- An edge that has left can't get a new certificate, which served only to restore its log.
- A repeated `token-key remove` succeeds. Its test now names a key that never existed.
- Edges of two versions no longer run together, so the test of `status` in the middle of an upgrade is gone.

The test of a full disk revokes a longer list, since an edge now keeps 4 MiB free for its history. `check` prints one more line.
The test of a block that is bad on every edge now asks by unicast. On a busy machine, channels once delivered the right bytes from the sound precoded rows before the block was read.
