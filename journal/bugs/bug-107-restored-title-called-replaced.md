# Bug 107: a title that was published again after a restore ended its downloads

The second tester of the operator's commands followed the advice in the order printed: publish, and then set the map. The file was cut into blocks for the first map, and a console at 51% was told that the title was replaced.

The map now comes first in the advice. That alone would not help a title from before a change of map, so the record also has each title's block size, and the fleet uses it when the title is published again. Records of 0.3 lack it.

Test: `records::a_dropped_relay_stays_out_and_a_lost_title_keeps_its_blocks_under_another_map`.
