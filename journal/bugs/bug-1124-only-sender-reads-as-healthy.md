# Bug 1124: a link's only sender that missed it read as healthy

**Found by** the author of [the rule that blames it](../true-status.md#the-only-sender-below-a-link).

**How it showed.** Thirty consoles below a link heard nothing. Spread over three edges, they raised no fault.

**Cause.** It takes 26 consoles to rule out chance, and each edge judged by its own alone.

**Fix.** Where an edge's own consoles all miss a sender, it asks the others for their counts of that link, and adds them to its next poll. One console that hears the sender now clears it from any edge.

**Cost.** Such a fault shows one poll later, which is 8 s. An edge asks about 16 links in each poll, in turn, so it takes longer among thousands of links with few consoles. Edges of 0.5 don't answer.

**Test.** `a_links_only_sender_is_blamed_whichever_edges_its_consoles_are_on`, which had been expected to fail.
