# Bug 120: four ways for recovery to stall or to repeat a number

**Found by** the second tester of the core, by reading. None was reproduced on running edges.

| Lead | Fix | Test |
|---|---|---|
| A restarted edge demanded of candidates an entry that only a joining edge held, and that edge can't be elected | Of an edge that votes in no log, only what it knows to be committed counts | `no_floor_rests_on_an_entry_that_only_a_joining_edge_holds` |
| With one edge contradicted and one disk empty, the first counted as intact, so the second never stood in | A contradicted edge is not intact | `a_contradicted_edge_is_of_no_more_use_than_a_lost_disk` |
| An edge that led again could add a disk that had been replaced since its last term | It forgets the disks when it campaigns | None |
| With two clocks, epoch numbers went by the earlier, so one slow clock could repeat them after a restore | They go by the later | None |

A floor can still rest on an entry that only an edge with a failing disk holds, in memory. The fleet then waits for that edge to stop, or for its old leader.
