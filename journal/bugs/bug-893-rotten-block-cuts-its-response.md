# Bug 893: a rotten block cut the response that read it

**Found by** checking the gateway against the rule that a bad disk costs only time. The manual stated it.

**Cause.** [Bug 875](bug-875-bad-disk-stops-a-gateway.md) made every failed read a miss, except this one.

**Fix.** The response goes on through memory, and returns to the store once that has been checked again.

**Cost.** It takes its bytes by unicast meanwhile.

**Tests.** `a_restart_resumes_and_damage_on_disk_is_never_sent` asserted the cut, and `a_rotten_block_cuts_no_response_that_does_not_need_it` allowed it. Both now demand the whole response, and were seen to fail without the fix.
