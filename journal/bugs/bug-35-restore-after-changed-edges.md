# Bug 35: after a change of edges, a restore could not be finished

The tester of the operator's commands found three forms.

**One edge was replaced after the backup.** The restored log had the old edge as a voter, and `remove-edge` looked for it in `fleet.toml` and refused. It now asks the log. A removal is also recorded, so `restore` makes it again by itself, unless that edge answers and may have a title's last copy. It advises `add-edge` for each edge of the folder that the log has never had. Revoking a removed edge's certificate was considered, but its backup could then never be restored.

**Two of three were replaced.** The log's voters could never make a majority, and Raft changes its members only with one. The design had the edge edit its store and restart Raft. It is simpler to hand its own Raft two entries as if a leader with a fresh fence had sent them: a hold, and a membership in which it alone votes. `continue-without` now does that.

The first rule for when that is allowed was wrong, and would have split a fleet. It took any absent voter that the config does not list for a replaced one, but most configs are older than the fleet: a founder that is cut off from two edges that were added later would have been advised to go on alone. IDs only rise, so the config must also know of a higher one. The tester of the new record showed that a fleet which only lost its highest edges was then still stuck, so `edge.toml` now says which ID was next. A folder that 0.3 scaled in gets that line at its next change of edges.

A backup from the replaced edge itself is only found if that edge starts first, as the others no longer know its address and found an empty fleet. The tester of the new record showed that.

**Another admin removed an edge.** The owner's folder still listed it, so a start from empty disks waited for it. `status` now warns of that, and `remove-edge` brings the folder up to date.

Tests: `members::a_backup_from_before_most_edges_were_replaced_goes_on_at_the_operators_word`, `members::an_edge_whose_config_is_old_does_not_go_on_without_the_majority_that_was_added` and `records::an_edge_that_was_removed_after_the_backup_is_removed_again`.

## The rest

The fleet's folder now speaks to each edge that it reaches, for bug 84, and that closed both gaps. It says which ID is next, so a config of 0.3 needs no such line. It also names the edges that have left, and empty edges dial those
before they found a fleet. The order of starting no longer matters, as long as the backup's edge is up by the first command. It may be the only edge left of the old fleet, and then learns of the new ones from their calls.

An edge that was removed and never stopped would have kept an empty fleet from being founded, so only one that has restarted, and votes in its own log, counts.

The new test failed in 2 runs of 24 under load. `continue-without` gave its order once, and stopped when any edge took it, while the edge with the backup went on waiting. It now repeats the order until there is a leader.

The tester of the fleet tried the backup of a fleet's only edge. That log needs no other voter, but no command reaches its edge, so it now takes the present edges in by itself (`so_is_that_of_a_fleets_only_edge`).

The cost is that a start from empty disks takes 2.5 s longer if any edge has ever left.

Tests, in `members`: `so_does_one_from_before_0_3_removed_them`, `the_backup_of_an_edge_that_has_left_is_found_though_it_starts_last` and `an_edge_that_has_left_and_was_never_stopped_keeps_no_fleet_from_being_founded`.
The first two fail without the fix. The third guards against its going too far, and was not seen to fail. On the real programs, the backup went unused without it when two or three edges of three had been replaced.
