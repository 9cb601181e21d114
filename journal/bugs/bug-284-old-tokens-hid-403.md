# Bug 284: Old tokens turned a gateway's 403 into "too many titles"

Found by the third tester of the clients and connectors.

**How it showed.** A gateway's token was renewed eight times while nobody asked, in a home that blocks UDP, 60 ms from the fleet. A title that no token allows then got "503 too many titles".

**Cause.** The question tried each token on a new connection, with growing pauses, which took longer than a request may wait. None of those refusals counted as what held it up, so the request blamed the queue.

**Fix.** The last refusal is what holds it up. A token that is expired or for other titles gives 403, and the case passes. A bad or early one often hides a good one, so it gives 503 with its own text.
A request that has only queued no longer borrows a refusal that is about another name.

**Not done.** Dropping the pauses would have 100,000 consoles shake hands eight times in a row.

**Cost.** If only a much older token allows the title, and there is no time to reach it, the first request gets 403. The question goes on, so the next is served.

**A lead from the same report.** A question about a title that edges lack gives way after 8 s, but any other hindrance began that time again, so three such names could take every place. The time now runs from the first such refusal. This was read, and not shown on the real programs.

**Tests.** `a_request_that_ends_while_older_tokens_are_tried_is_told_of_the_token` and `a_title_that_edges_lack_makes_way_whatever_else_holds_it_up`. Each fails with its fix taken out. [Bug 286](bug-286-tokens-were-matched-to-titles-by-trial.md) turned the first one's 403 into 503, and [bug 401](bug-401-lacked-titles-took-every-question.md) showed the lead on the real programs.
