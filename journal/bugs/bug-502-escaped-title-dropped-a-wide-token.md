# Bug 502: A token for a title with an accent dropped the token for all others

Found by the tester of clients. It came with the fix of [bug 286](bug-286-tokens-were-matched-to-titles-by-trial.md), and was never released.

**How it showed.** A gateway had a token for every title. One for `pokémon` followed, with the accent escaped as PyJWT does. Once that title was fetched, others got 403.

**Cause.** The console gave up on a list with any escape, and took that for no list. The token then looked like a renewal of the first.

**Fix.** It decodes escapes. A `titles` claim that is empty, `null` or unreadable is now an empty list, as it is to an edge.

**Cost.** None.

**Test.** `only_a_list_at_the_top_level_is_read_however_it_is_escaped`. Its earlier form had asserted the mistake, for an escaped list and a cut one. It fails with the fix taken out.
