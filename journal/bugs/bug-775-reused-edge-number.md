# Bug 775: an edge brought back no ban once its number had gone to another machine

**Found by** the tester of the operator's tools.

**How it showed.** A restore lost an edge's addition and a withdrawal. The next `add-edge` used the same number. The first edge returned, and the title was still served.

**Cause.** An edge sent its lost changes to the voters only if their history did not know its number. Otherwise it waited for a leader, which called the other machine.

**Fix.** It sends them whenever it knows no leader.

**Cost.** None that was measured.

**Test.** `an_edge_whose_number_has_gone_to_another_machine_brings_back_its_bans` failed without the fix.
