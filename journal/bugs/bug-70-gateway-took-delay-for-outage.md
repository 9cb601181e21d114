# Bug 70: A gateway took a healthy fleet for an outage

Found by the tester of the gateway and tokens. The second tester of clients found the same at a full fleet with a broken first address family (bug 170).

**How it showed.** With 100 titles downloading, or a first name server down, a withdrawn title was served for as long as anyone watched.

**Cause.** A question had 3 s, was then cancelled, and the old answer was renewed for 10 s. It queued to connect behind every download, and resolved the edges' names anew. Every passing refusal counted as an outage too, so a held or full fleet did.

**Fix.** Each name has one question, which runs in the background and which no request cancels. It goes first in the line's queue, and dials the edges that the gateway last reached beside the profile's. Only 7 s of dialling with no sound from any edge is an outage.

**Cost.** While a fleet is full, held or without a majority, a stored title gets 503 or 502 once its answer has run out, and its responses are cut.

**Tests.** `an_old_answer_does_not_stand_in_while_an_edge_says_that_it_cannot_serve`, `a_higher_priority_goes_first_in_the_queue_to_connect`, and the unit tests of `answers.rs`.
