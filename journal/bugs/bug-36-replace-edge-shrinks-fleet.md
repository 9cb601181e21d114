# Bug 36: `replace-edge` with another member's address shrank the fleet

The tester of the operator's commands gave `replace-edge 2` the address of edge 1. It exited 0 with two voters left, because it took edge 1 for its own half-finished addition.

It now asks the fleet, and refuses the address of any other voter. An edge that has been added and has not joined yet is still taken for its own. If a run fails after the new edge has joined, the message says to finish with `remove-edge`.

Test: `edges::a_fleet_from_init_can_have_every_edge_swapped_for_another`.
