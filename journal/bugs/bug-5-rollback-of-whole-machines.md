# Bug 5: a fleet whose machines were rolled back served with its bans lost

**Found by** the tester of the record of clients' requests. The tester of the operator's commands found the same after killing an edge while it converted a log of 0.2.

**How it showed.** Every machine went back a few seconds, witness file and all. A revoked console, a withdrawn title and an embargoed one were then served.

**Cause.** An edge vouched for any log that had been written in the last 15 minutes. For a log of 0.2 it went by the file's own time, which opening the file renews.

**Fix.** Each write of the log raises a count in the file, and the same count goes to a *boot witness* in `/dev/shm` before the write is acknowledged. An edge vouches at its start only if the file has reached
the witness. The count belongs to a random series that is drawn again after any doubt, since a plain count would recur on another branch. A witness that disagrees overrides `max_outage`.
With no witness, only an operator's own `max_outage` lets time decide. The file's time is never used.

**With memory.** A machine that is restored with its memory restarts no process, and brings its witness back. If its wall clock or hardware clock then jumps 10 s or more, the edge stops vouching and a leader judges the
disks again. It vouches again only by a read that it makes 5 s later. Otherwise it could be cleared by a leader that woke with it and had not yet looked at its own clocks. Smaller jumps are left alone, as time daemons and migrations cause them.

That first held a sound fleet when one edge was down and the leader's clock was stepped, which the tester of restores found. No connection outlasts a rollback of one end, so a leader that would hold the fleet now waits 3 s,
and vouches again if an edge whose clocks did not jump has stayed connected. It confirms no read meanwhile (`one_clock_that_jumps_holds_no_fleet_even_with_an_edge_down`).

The rest can't be caught by the edges. If memory, disks and all clocks go back together, every input that an edge has is one that it had at the time of the snapshot, when it was right to serve.
Any rule that held the fleet after the rollback would have held it then. Only someone who was not rolled back can tell: an admin's record, or a console's receipt.

**Weighed and dropped.** A `max_outage` of zero by default is safe, but holds the fleet after every restart of all its processes. A mark of clean shutdown is rolled back with the disk.
Trusting a log of 0.3 by its time, once, would spare an upgrade of all edges together its hold, but would trust a backup of that log just the same.

**Cost.** A power cut of most machines now needs `restore --resume`, unless `max_outage` is set. So does an upgrade from 0.3 of most edges at once, or of a fleet of one, and a restart of most edges' containers if each has its own `/dev/shm`.
A step of 10 s or more in all running edges' clocks within 3 s holds the fleet. Each edge leaves a file of one page in `/dev/shm` until the machine restarts.

**Tests.** In `tests/holds.rs`: `so_is_one_of_whole_machines`, `a_power_cut_of_a_minority_needs_no_operator` and `machines_whose_clocks_all_jump_may_have_been_rolled_back_with_their_memory`.
In the commands' tests: `an_old_log_is_held_however_new_its_file_looks`. No real virtual machine has been restored with its memory: the test moves a stand-in for the hardware clock.

## An upgrade from 0.1 or 0.2

Those upgrades stop every edge, so the fleet is held once, and an older script that expects it to serve at once stops there. An operator is not stuck: the first line of `status` names `restore --resume`.
With that step added, the script passes on the real 0.1, and a later restore from the backups of 0.1 is held and leaks nothing.

Sparing the upgrade its hold was weighed again. A log of 0.1 has no time of day in it, so an edge could only go by its file's times, and by the machine not having restarted since. A backup of any age that is put over the log
with a plain `cp` passes those checks, and so does a recent snapshot of its volume. 0.1 has no record or witness file to show the loss afterwards. So the hold stays.

## An upgrade from 0.3 of all edges at once

That hold was tried with the real programs too. Each machine's files, with its witness file, went back to just before a withdrawal, and 0.4 was then started on them. With `max_outage = "15m"`, which trusts a log of 0.3 by its time,
the withdrawn title was served. By default it was not. The edges can't tell that from a plain upgrade, so this hold stays too. An upgrade of one edge at a time is not held, and `up` ends the hold itself for a lone admin.
