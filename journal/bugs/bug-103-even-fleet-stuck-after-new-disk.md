# Bug 103: an even fleet with a majority up stopped after one disk was replaced

**Found by** the second tester of the core.

**How it showed.** Of four edges, one was dead and one came back empty. The fleet had no quorum, and `continue-without` said that nobody was waiting.

**Cause.** Two of four that remember make a survey certain, so the empty edge waited for no one. But it stood in for its lost disk only once every voter had answered or been given up.

**Fix.** It also stands in when enough edges remember. Every majority includes one of them, so they hold all that the lost disk can have confirmed.

**Cost.** None.

**Tests.** `half_of_an_even_fleet_takes_in_an_empty_disk_with_the_rest_absent` and `an_empty_disk_stands_in_beside_half_the_fleet_if_that_half_remembers`.
