# Bug 765: a folder archive did not outlast a hung mount, a distant one, or the superuser

**Found by** the tester of recovery, and the tester of other products' bugs.

**How it showed.** `seed-archive` never ended beside a hung mount, and edges never used the mount that replaced one. A fleet did not start from NFS 100 ms away. A seeding as root left folders that the edges could not write, and `check` passed.

**Cause.** Calls ran on the runtime's threads, which it waits for, and hung calls kept all eight turns. Each call walked and synced every folder, against a fixed 4 s. New folders took the root's mode but not its owner.

**Fix.** Calls have threads of their own, 40 at once. If all hang, 40 more may run when the mounts change or the hang has doubled. A write walks its path once, NFS needs no sync of folders, and the deadline grows with the time that calls are seen to take. All takes the root's owner, and `check` writes where edges do.

**Cost.** A mount that hangs for a day keeps up to 600 small threads. A call to NFS still takes about ten round trips, so a start in 10 s needs a nearer server than a bucket does.

**Test.** `calls_that_hang_make_way_for_more_ever_less_often_and_at_once_for_a_new_mount` and `all_that_the_superuser_writes_in_a_folder_belongs_to_its_owner`. NFS has no test of its own. In an emulated machine, one start from NFS 100 ms away took 15 s.
