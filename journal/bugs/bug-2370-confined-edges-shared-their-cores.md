# Bug 2370: the lab's confined edges shared their cores with the crowd

The tester of the edges' limits found this while tracing the collapse of `surviving-edge.toml` on one machine. The crowd took 26 of 32 cores, and the edge's shards ran on three of their six and waited for the rest.

`confine` gave an edge the lab's first cores, and kept nothing else off them. The lab now sets those cores aside before it starts any child, and all else inherits the rest. Moving the crowd only while an event lasts would race with consoles that are being started, so the cores stay aside for the whole run. An edge that is not confined runs with the crowd.

If fewer than two cores would be left, the lab shares them as before, and the verdict has a caveat. We did not make such a run void, because a void run excuses a missed deadline, and a broken promise must still exit 1.

The record's format went from 7 to 8, so `lab report` does not merge records of 0.7. Tests: `confined_edges_have_their_own_cores_if_that_leaves_two`, `the_verdict_names_a_host_whose_confined_edges_shared_their_cores_and_excuses_nothing` and `a_confined_edge_has_a_core_of_its_own_or_the_verdict_says_that_it_lacked_one`.
