# Bug 950: bursts of loss on one home's line kept a link cut long after its trouble

**Found by** seed 19 of the simulation's `recovery` trial, once a change to the fleet's cold start had redrawn that run.

**How it showed.** The backbone's last dip ended at 46.7 s. A console stayed at 12.4 of its 21.8 Mbit/s until the run ended, 26 s later, though it reported ten trials that gained.

**Cause.** A trial can show no more room than the console's own line has. That gave an estimate of 22 Mbit/s, which was too little to open the next layer. Such an estimate is no limit, and should start to grow after 3 s. But this line loses bursts of 20 ms, and a trial is measured over about 120 ms. So three of the ten read about 18.5 Mbit/s, and blamed a link. The edge took each as proof that 22 Mbit/s was the link's limit, and held it for 10 s more.

**Fix.** A trial that gets clearly less through no longer confirms an estimate that came from a trial which met no limit. The two disagree, and trials err only on the low side. The console has its whole line at 60.0 s, and makes the same trials until then.

A low trial still confirms a limit that witnesses or another trial have found, and so does one that gains nothing. An estimate is the highest of many noisy readings, so most honest readings of a full link are below it. That leaves a narrower case, which no seed has shown: bursts that spoil every trial in a row hold the estimate until one trial is clean, and one that wipes out a small step's whole gain still confirms it.

**Cost.** A link that really narrows just after such a trial is no longer held at the old estimate. That was too high anyway, and its witnesses cut it.

**Test.** `a_trial_that_reads_low_does_not_make_a_limit_of_what_got_through_freely` fails without the fix, as does the unchanged `every_console_has_its_share_again_soon_after_any_trouble`. It was not tried on real processes.
