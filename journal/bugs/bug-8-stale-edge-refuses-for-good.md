# Bug 8: an edge that had missed `publish` or `unrevoke` refused consoles for good

**Found by** the tester of the record of clients' requests.

**How it showed.** With one edge cut off just as the command ran, 11 of 24 downloads that began afterwards ended with a false `Withdrawn` or `Revoked`.

**Cause.** A command waited for an edge that had missed it only if it could stop downloads. But a stale edge's refusals are as final as its bytes. Also, an edge counted as having a change once it held the entry, which is before it applies it.

**Fix.** Every edit waits. The leader asks each edge that may be current whether it has *applied* the entry, and the command waits 2.5 s if one does not say so. An edge that is not current also passes no judgement on a renewed token, whose key it may have missed.

Waiting for every absent voter would have added 2.5 s to each command for as long as one edge is down. So the leader notes who has asked it for a read, and does not wait for an edge that has not lately. A new leader can't know, and waits for all during its first 2.5 s.

**Cost.** `publish`, `unrevoke`, `network set` and `token-key add` take 2.5 s longer just after an edge is lost, and for as long as one is connected but can't apply changes.

**Tests.** `nor_is_one_that_misses_a_publish`, `a_change_that_is_said_to_be_everywhere_shows_everywhere`, and the sender's `an_edge_that_is_not_current_passes_no_judgement_on_a_new_token`.
