# Bug 1030: edges missed a ban for 3 s after their clones had confirmed it

**Found by** the fleet's simulation, which then excused it ([bug 783](bug-783-excuses-of-the-fleets-seeds.md)).

**How it showed.** A withdrawal that reached a clone of the fleet returned, and the originals served the title for up to 3 s more. Promise 4 allows 25 s for packets, but no further key.

**Cause.** Two copies of a fleet share only the archive. The other copy finds the entry at its next look, within a second, and an edge that misses its leader's word stays current for two more.

**Fix.** A command that bans, or puts a release off, returns 3 s after its entry was confirmed. `revoke` waits for that beside its lockout, also across a cold start, where the stricter check found it returning early (seed 175 at the time).

| Option | Why not |
|---|---|
| Wait only if a clone is known | A new clone shows nothing until its next entry or mark, which can take 10 s. |
| Serve only under a lease from the archive | That would cover a clone that can't reach the archive, but every outage of the archive would stop all downloads. |
| Make every change wait | A grant that the other copy lacks for 3 s only gives a refusal, and each part of a build would take 3 s. |

**Cost.** `withdraw`, the removal of a token key, the revocation of a certificate and a put-off take 3 s to return. They act as soon as before. A withdrawal that is repeated later does not wait again. At first it did, and the case `long-history-slows-a-start-from-a-bucket` could no longer make its 2,100 entries in time.

**What is left.** A copy whose archive is slow or out of reach stops later, which is the manual's limit. It gets the same inputs as a fleet with no clone whose archive is down, and that must go on serving. The simulation still gives the other copy 3 s for a change that takes nothing away.

**Test.** `no_edge_serves_a_title_once_its_withdrawal_at_a_clone_has_returned` and the planted breach `a_ban_that_returns_at_once_is_missed_by_a_clone`. Both show the failure with the wait left out. Clones were played only in the simulation.

The stricter check also showed that simulated clones answered their originals' calls. A real one has no such connection, so those answers are now dropped.
