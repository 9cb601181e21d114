# Bug 1092: a gateway lost an idle title's renewal behind eight later tokens

**Found by** the author of the fix for [bug 894](bug-894-ninth-token-drops-the-first.md), as what it left.

**How it showed.** A launcher renewed a title's token, and then wrote ten for other titles. Once the first token ended, the title got 403.

**Cause.** A title keeps eight untried tokens, and any later one pushed the oldest out. A token for every title was lost in the same way before a title's first request.

**Fix.** A token whose claims name only other titles pushes out only its like. Edges still judge every token.

**Cost.** Up to eight more handshakes, if both kinds have piled up.

**Test.** `an_idle_titles_renewal_outlasts_any_number_of_tokens_for_other_titles`, which was seen to fail without the fix.
