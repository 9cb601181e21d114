# Bug 92: an edge that reached only some regions read as healthy

**Found by** a review of the project's own records. This is the second half of that entry.

**How it showed.** With three edges and five titles, 35 consoles below one link got no multicast from one edge. All three edges said `serving`.

**Cause.** One acknowledgement from anywhere cleared a sender, so that a liar could not accuse it.

**Fix.** Each edge polls its own consoles for each link of the map. A sender is blamed if none of its consoles there hears it in two polls running, and they are too many for chance, given how other senders' consoles fare there.
It then has the fault `not_reaching`, with the link's name. In the run above that took under 15 s.

**What was rejected.** Moving the channel to test the sender. A link with no multicast would then keep every channel moving round the fleet, and so could a few liars. Adding up all edges' counts would have put senders times links into the heartbeats.

**What is left.** With one sender below a link there is nothing to compare, and only the link's own alert fires. Every report is then the same as for a link with no multicast, so only moving the channel could tell.
`the_only_sender_below_a_link_that_it_misses_is_still_not_blamed` shows it. A handful of consoles on one edge prove nothing. Liars who are a sender's only consoles below a link can raise the fault, though it moves nothing.

A limited form of the move was weighed later, on paper only: hand a sender's channels on once an hour for each such link. Every link that lacks multicast would then cause two handovers an hour of all that an edge sends, and each edge polls alone.
That would disturb healthy consoles for the sake of a better name on an alert that already fires. The manual now tells the operator to make that test with `drain`.

**Cost.** Each console is counted once or twice in 8 s.

**Tests.** The sender's `a_sender_is_blamed_for_a_link_where_only_its_consoles_hear_nothing` and `homes_and_links_with_no_multicast_blame_nobody`.
