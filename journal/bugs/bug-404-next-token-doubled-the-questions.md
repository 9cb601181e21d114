# Bug 404: Another title's token doubled the cost of every question

Found by the tester of clients.

**How it showed.** In a home that blocks UDP, clients read 80 stored titles. The next game's token was written, and 73 to 80 of the responses were cut.

**Cause.** Every download showed the newest token first, so that the application would hear of a wrong one. Each question then took two connections, and they fell behind.

**Fix.** The newest token goes before a title's own only until an edge has refused it any title. All 80 responses now go on.

**Cost.** If that token lists no titles and is of another key, the titles that it does allow take it up only when their own expire.

**Test.** `another_titles_token_costs_one_vain_trial_and_not_one_for_each_download`. It fails with the fix taken out.
