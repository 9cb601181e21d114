# Bug 283: A gateway called a full fleet unreachable

Found by the third tester of the clients and connectors.

**How it showed.** Every edge was at `max_connections` and said so. The gateway answered 504 with no `Retry-After`, and `get` printed "no edge answers" between its refusals.

**Cause.** The gateway ignored any refusal that named no time, which it took to mean that another token would be tried. And a console said that no edge answers while it was only resting after a refusal.

**Fix.** Only a refusal of the token is ignored. A console that queues says so only once its probes have gone unanswered for 2 s. It sends the same packets as before. The case passes.

**Cost.** None.

**Tests.** `a_full_edge_counts_even_if_it_names_no_time` and `a_full_edge_is_not_called_silent_while_its_console_rests`. Each fails with its fix taken out.
