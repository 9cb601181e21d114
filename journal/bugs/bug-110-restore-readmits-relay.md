# Bug 110: a restore readmitted a relay that had been dropped from the map

A review of the design predicted it, and the second tester of the clients showed it. The record said only that a map had been set, so the backup's map stood, with a stolen relay in it.

`network set` now records a ban on each relay that the new map drops or lets hold fewer titles. A restore takes that relay and its caches out of the backup's map, and advises setting the map again. A relay that was only narrowed is out until then.

Test: `records::a_dropped_relay_stays_out_and_a_lost_title_keeps_its_blocks_under_another_map`.

A record of 0.3 says only that a map was set, so a restore from a backup of that time still readmitted the relay. Such a lost map now takes every relay out, and consoles use their edges until the operator has set the map again, as `restore` already asked.
Test: `records::a_lost_map_of_0_3_takes_every_relay_out`.
