# Bug 227: in an upgrade, a snapshot from 0.4 stopped an edge of 0.3

**Found by** the tester of the operator's tools.

**How it showed.** Two edges of three were upgraded. The third missed a compaction, and its log stopped at an unknown field. While it ran, neither version could revoke.

**Cause.** A snapshot had the fields of 0.4 even when they were empty.

**Fix.** They are left out until they are used, which takes a command of 0.4, or a hold that has not ended while a title is withdrawn. The first fix missed a log that had been held under 0.3, which the tester of the fleet showed.

**Test.** `stamps::a_snapshot_has_only_the_fields_of_0_3_until_a_command_of_0_4`. It fails without the fix, as the tester's script did.

The same script later showed that a new field of the survey's report had no default, so that an upgraded edge could not rejoin edges of 0.3 (`the_report_of_an_edge_of_0_3_can_be_read`).
