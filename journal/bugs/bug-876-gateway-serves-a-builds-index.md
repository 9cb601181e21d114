# Bug 876: a gateway answered a build's name with its index

**Found by** the tester of connectors, as a lead.

**How it showed.** `GET /game` got 200 and 1,021 bytes, which a launcher would take for the game.

**Cause.** A build's index is an ordinary title to an edge, and the gateway did not look at it.

**Fix.** If a title has a length that an index can have, the gateway fetches its one block before it answers, and gives 422 if that is an index.

**What failed.** That fetch began a download, so a `HEAD` of such a file earned the grace again, as the tester of the fix found. Its proof is now thrown away, which `a_head_earns_no_grace_though_its_title_is_fetched_to_see_whether_it_is_a_build` checks.

**Cost.** Even a `HEAD` of a file with one of those sixteen lengths fetches it, which is 16 kB at most.

**Test.** `a_build_is_refused_and_a_file_as_long_as_its_index_is_not`.
