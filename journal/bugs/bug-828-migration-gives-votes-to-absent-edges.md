# Bug 828: a migrated fleet could not start, or could not be seeded

**Found by** the tester of upgrades.

**How it showed.** An edge that was added but never installed got a vote, so two of three old voters were no majority. With over 32 MiB of revoked identities, `seed-archive` could read no edge's copy.

**Cause.** Votes went to the first nine edges of `fleet.toml`. Entry 1 holds every revocation, and was larger than any answer could be.

**Fix.** Votes go to edges that had them, starting with those whose logs were read, and the others join when they are seen. An answer may be as large as an archive's object.

**Cost.** None.

**Test.** `votes_go_to_edges_that_had_them_and_first_to_those_whose_logs_were_read`. The large entry was tried only by the tester's script, which takes a minute.
