# Bug 442: a folder was of little use once most of its edges were gone

**Found by** a tester of the operator's tools, and by following a lead about restores.

**How it showed.** The owner replaced two edges of three. With ana's folder, `status` said that the healthy fleet could not serve, and `publish` failed. If hers was the last folder of a restore, the resume failed after 30 s,
and blamed the fleet.

**Cause.** A named admin's `fleet.toml` never gained an edge, and those commands need a majority of the edges in it.

**Fix.** `status`, `restore` and each command that lets something out now take the log's added and removed edges into a named admin's `fleet.toml`. They never bring back an edge that the folder knows to have left,
so a restored log can't undo that. The fleet's own folder is not changed, since it tells a restored log what the edges should be.

**Cost.** One more call in those commands of a named admin. A folder that is read-only or another user's, or that has none of its edges left, needs the current `fleet.toml`. `drain` does not ask, so it needs a `status` first.

**On the way.** A tester found that root's `status` took the file from its owner, so only the owner's commands now rewrite it. The same tester found that a resume counted an edge that had been added and never started,
as it always had with the fleet's own folder. It now leaves out those that have no vote.

**Tests.** `edges::a_named_admins_folder_learns_of_the_edges_that_replaced_most_of_its_own` and `an_edge_that_has_not_joined_is_not_needed_for_a_resume`. Each fails without its fix.

## A restore onto new addresses

If most hosts were lost along with their addresses, the manual had no way on. `continue-without`, `add-edge` and `remove-edge --force` all failed for want of a majority. That is right while the others may only be cut off.
An edge already goes on without those that the fleet's own folder no longer lists, so the manual now says how to take them out of it.
`edges::a_backup_is_restored_though_the_other_edges_addresses_are_gone` follows that recipe.
