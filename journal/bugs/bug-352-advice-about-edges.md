# Bug 352: `restore` gave incomplete advice about edges

**Found by** following leads of the tester of the operator's tools.

**How it showed.** An edge that was removed under 0.3 came back from a backup as a voter, and nothing was listed. `To do: add-edge` left out an edge's ports and its IPv6 address.

**Cause.** The advice came from records alone, and 0.3 recorded no removal. The other line had only the first address.

**Fix.** The fleet's own folder lists `remove-edge` for each member that it knows to have left, and gives `add-edge` all its arguments.

**Tests.** `records::an_edge_whose_removal_0_3_did_not_record_is_listed_for_removal` and `init::tests::the_advice_to_add_an_edge_again_has_all_its_addresses`. The second fails without its fix.
