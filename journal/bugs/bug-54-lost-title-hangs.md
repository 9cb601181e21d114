# Bug 54: a hotfix or a wanted range of a lost title hung with no event

The tester of the console's library found it. An edge says `Lost` in answer to a complaint, and these consoles never complained.

**Cause.** The console's clock stopped whenever it was paused or had nothing on order. A hotfix pauses until it has the hash list. A title without the line has nothing on order for the half second after each `Unavailable`, and that was nearly all the time.

**Fix.** The clock runs whenever the console *lacks* something that it may take: a block, a wanted block, or a hash list that the application or a decode waits for. A pause never stopped the hash list, so it does not stop the clock for that either.
Both downloads now end with `Lost` in under 5 s. No cost is known.

Edges were not changed to say `Lost` whenever a read fails. That would mend older consoles too, but it could end a download that needs only blocks that are being mended.

**Tests.** `a_console_that_pauses_for_the_hash_list_is_owed_that`, `a_wanted_block_is_owed_even_between_orders_for_it`, and the `waits` trial.
