# Bug 505: An early renewal doubled the cost of every question

Found by the tester of clients. It is [bug 404](bug-404-next-token-doubled-the-questions.md) with another refusal.

**How it showed.** In a home that blocks UDP, clients read 80 stored titles. A renewal was written that started a minute later, and most responses were cut.

**Cause.** Only the download that had shown a token knew that it was early. So each question took two connections, and they fell behind.

**Fix.** For 2 s after an edge has called a token early, every download tries it after the others.

**Cost.** An early renewal can be taken up 2 s later, while the old token is good.

**Test.** `an_early_renewal_costs_a_vain_trial_now_and_then_and_not_one_for_each_download`. It fails with the fix taken out.
