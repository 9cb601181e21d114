# Bug 364: a token ran out while the old file was being read

**Found by** the tester of the clients.

**How it showed.** An application renews its token whenever it is warned. Reading the old version of a title took 115 s, in which no event came, and the download then ended with an expired token.

**Cause.** Events wait for the thread that calls the sink. The 30 s in which a refused token may be replaced ran on the network's thread, whether or not the application had heard.

**Fix.** That time counts from when the application has been given the refusal. So it holds for any slow call of a sink or an event handler.

**Cost.** None. The warning still comes late, since applications were promised that events come on their own thread, and the download has to connect again.

**Test.** `the_time_to_renew_a_token_counts_from_when_a_busy_application_hears_of_it`, which fails without the fix.
