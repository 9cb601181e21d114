# Bug 509: One wanted byte waited for another title's long range

Found by the tester of clients.

**How it showed.** Under a cap of 10 Mbit/s, one title had the line and a second wanted 30 MB. A third's one byte took 16 s, and a gateway gave such a request 503.

**Cause.** Waiting titles shared the holder's loan in proportion to what each asked for, so one block took as long as the other's whole window.

**Fix.** No claim counts for more than the whole loan. That was already the rule between the holder and the rest. The byte now takes 1.3 s.

**Cost.** The long range is slower while the short one is fetched.

**Test.** `a_long_want_takes_no_more_of_a_loan_than_one_that_would_just_fill_it`. It fails with the fix taken out.
