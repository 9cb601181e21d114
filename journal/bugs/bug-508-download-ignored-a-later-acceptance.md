# Bug 508: A download ignored a later acceptance of its token

Found by the tester of clients.

**How it showed.** A token key was removed, and added again 3 s later. A gateway served other titles again, but the one that was downloading got nothing more, and its response was cut.

**Cause.** Each download keeps its own refusals, and nothing took one back.

**Fix.** A download that is waiting for a token shows a bad one again once an edge has accepted it for any download or question.

**Cost.** One handshake for each such acceptance. A lone download has nobody to learn that from, and still ends after 30 s with the refusal that it got.

**Test.** `a_bad_token_is_shown_again_once_an_edge_has_accepted_it_for_another_download`. It fails with the fix taken out.
