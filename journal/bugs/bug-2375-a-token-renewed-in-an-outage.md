# Bug 2375: a token that was renewed during an outage cost the console its place

The tester of the core renewed a suspended console's token in good time. When the majority returned, the console was told that its token had expired, and went to the back of the queue.

A suspended console showed no renewal, and the edge judged the old token in the turn in which it resumed the session. The console now shows a renewal at once. An edge accepts a good one as it did before a suspension, and checks its key again with every later use. One that it can't judge without a majority, as when the key is new, it keeps and judges before anything else when it resumes the console.

A console of 0.7 still shows nothing while it is suspended. Tests: `a_suspended_console_shows_its_new_token_at_once`, `a_renewal_that_an_edge_could_not_judge_counts_before_the_old_token_when_its_majority_returns` and `core/token-renewed-in-an-outage-costs-the-place.py`.
