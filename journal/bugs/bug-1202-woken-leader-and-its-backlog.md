# Bug 1202: a leader that woke served before it had confirmed what the archive held

**Found by** a sweep of the fleet's simulation, in seed 3301110495 ([bug 1157](bug-1157-woken-edge-lacks-its-clones-grant.md)).

**How it showed.** A fleet was cloned while a grant waited, and the clone confirmed it. The originals woke from a pause, and refused that console for a moment.

**Cause.** The read after a stall only looked for a conflict, and both copies had the same entry.

**Fix.** The leader also waits until it has confirmed as much as that read found, within the same 3 s. One that stands down as it wakes reads again when it is next elected, since its quorum may wake much later.

**Cost.** One more read of the archive after such an election.

**What is left.** With round trips of 0.3 s, a new leader's marks used up the 3 s before the grant was confirmed. The console is then refused until it is. Copies of a fleet learn of each other promptly only through a prompt archive. `edges_that_wake_serve_with_their_clones_grant_though_the_archive_is_slow` is expected to fail.

Slow disks do the same with no pause, as in seed 10002498, where the entry was a ban that both copies already had in force. No fix was tried: it would stop every download whenever an entry that the archive has stays unconfirmed. `edges_with_slow_disks_serve_with_a_grant_that_their_clones_have_confirmed` is expected to fail.

**Test.** `edges_that_wake_serve_with_a_grant_that_their_clones_have_confirmed` failed before the fix. The seed's trace is the same up to its breach, and then passes.
