# Bug 906: a console with only a key pass never heard of its ban

**Found by** the check of key passes, and shown on the real programs by the tester of known bugs.

**How it showed.** Its handshakes failed, and for 60 s after `revoke` it blamed the path.

**Cause.** A pass that failed was answered as a probe.

**Fix.** `Revoked` and `Withdrawn` are sealed with the pass's secret. The console is now told after 14 s. Refusals of a token are not, since the console may have a later token than its pass was made for, and would give that up.

**Cost.** None that we know of.

**Test.** `a_holder_is_told_of_a_ban_but_not_of_a_token_that_it_may_have_replaced`. The simulation's check of made-up refusals now sees answers to passes too.
