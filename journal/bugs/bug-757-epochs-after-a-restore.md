# Bug 757: a restored fleet used its epoch numbers again, and running downloads hung

**Found by** the tester of lost tails.

**How it showed.** After a restore of the edges with their archive, epochs 1025 and 1026 were served twice. A console that had seen higher numbers took 154 MB a minute and used none of it.

**Cause.** A group began after the last reservation that its history had, and consoles keep the highest epochs that they have seen.

**Fix.** Only the time of day outlasts such a restore. A group now begins at the number of half seconds since 2025, if the clocks agree and that is past the last group's first number. A group uses one number in twenty of those, so it stays behind the clock. If the clocks are in doubt or went back, it begins after every reservation, as before. If they all went back by so little that the number has been used, its mark in the archive dissolves the group before it serves, and the next one skips the reservations.

**What did not work.** Taking the higher of the clock and the reservation fails on paper. Each restart would jump a week's reservation ahead of the clock, and a restore would then fall back. The first code trusted the clock once it had passed the last group's first number, even if that group had begun ahead of the clock and so had used more. That was found by reading, and `nor_when_the_clock_overtakes_the_first_number_of_a_group_that_began_ahead_of_it` shows it. A `Start` by the clock now reserves one more number, which tells the two kinds apart with no new field.

**Cost.** Epoch numbers have nine digits. Reservations no longer keep groups apart by themselves: a number can repeat if most clocks go back into a stretch whose marks an outage kept from the archive. After a start by reservation, a restore can make numbers fall until the clock has passed every reservation, which takes about a day. From 2076 every start goes by reservation.

**Test.** `epoch_numbers_rise_through_a_restore_of_the_edges_with_their_archive` and `no_epoch_number_is_used_again_when_every_clock_goes_back`. Seven seeds in ten now have a wall clock.
