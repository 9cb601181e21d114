# Bug 846: a fleet that trusted no token key read as ready

**Found by** the testers of operators' tools and of the record of requests.

**How it showed.** After a restore, a returning edge brought back the removal of the old key, but not the new key. Every console was refused, and `status --wait` exited 0.

**Cause.** Keeping the removal is right. But an edge's health did not look at the keys.

**Fix.** Such an edge is in the state `no token key`, which admits no console. `status`, `watch`, studios, `/health` and `tidecast_admitting` all follow from that. The first version also made the edge unready, but systemd and `up` would then have given up on the edges that must take the new key.

**Cost.** None.

**Test.** `a_fleet_that_is_left_with_no_token_key_cannot_serve_until_it_gets_one`. It was seen to fail without the fix.
