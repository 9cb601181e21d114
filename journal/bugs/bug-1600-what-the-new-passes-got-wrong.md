# Bug 1600: what the first passes that stood in for sessions got wrong

**Found by** the simulation, before [the design](../downloads-with-no-place.md) was released.

| How it showed | Cause | Fix |
|---|---|---|
| After a dip, seven of twelve homes kept to their slowest layers for good | A circuit breaker lets the rate grow only while the edge answers pings, and these went to the dead edge | A holder asks its host for news in place of a ping |
| Members lost 2 to 3 s at each change of key after a restart | The fleet's clock had jumped, and only a join by pass set it again | Every answer bounds the clock by its round trip |
| They lost 2 s more at the first change | They still held a key for an epoch that the restarted fleet had skipped, and asked for the one after that | A later key drops earlier ones that would outlast it |
| A console on a thin link kept 30 kB of 1.3 MB | Its edge refused joins for `max_members`, but granted them to its pass. Each join cancelled its blocks | That limit binds holders too |
| A console that had waited for a release left its edge | A pass came before the application had answered the offer | A pass is taken at any time |
| With one edge of 24 running, some console was silent in 100 seeds of 100 | The answer `NoQuorum` ended the fast search of an outage | Every other probe then goes to the edge that answered |
| A lossy home sent no probe for 7 s | Each request by pass took a probe's turn | None does while the console's 10 s run out |
| A crowd sent 2.36 packets each as its link returned, where 2.25 are allowed | Passes followed the first answer to a probe at once | They rest for up to 2 s |

**Tests.** In order: `they_return_to_their_channels_after_a_dip_has_opened_their_breakers`, `passes_outlast_a_restart_of_the_fleet_that_leaves_it_no_time_for_handshakes` for the next two, the trials `thin` and `waits`,
`the_one_edge_of_24_that_returns_is_found_in_time_through_loss`, `no_late_forgery_passes_in_a_trickle_of_multicast` and `a_crowd_sends_no_burst_when_its_link_returns`. Each was seen to fail.

**A wrong guess.** We first took the silence with one edge of 24 for the known issue, which a few seeds in a hundred draw. Only a count over many seeds told them apart.
