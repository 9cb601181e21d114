# Bugs 1129 to 1131: three commands on edges that answered wrongly

**Found by** the tester of upgrades and changes of edges, in notes with no script.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1129 | In a fleet with other ports, `replace-edge N ITS-ADDRESS` revoked nothing, and `add-edge ITS-ADDRESS@SITE` added a second edge. | A port that was not given was always the default, so the address named no edge. | It is that of the edge which is on that host. |
| 1130 | `check` passed an edge whose certificate was revoked. | It never looked. | It goes by the edge's own lists and the archive's, since an edge is not told of its own revocation. |
| 1131 | With one other voter's archive broken, `remove-edge` exited 1 for want of a majority, though the edge was removed. | An edge answers only once the vote has gone too, and that waited for the archive. | The command looks whether a current edge has the removal, and then exits 3. |

**Cost.** A second edge on one host now needs both its ports named, even if they are the defaults. The removal still waits 30 s before it exits 3.

**Tests.** `an_address_alone_names_the_edge_that_is_there_whatever_its_ports`, `check_fails_for_an_edge_whose_certificate_only_the_folder_or_the_archive_knows_is_revoked`, and `a_removal_whose_vote_waits_for_another_edges_archive_is_made_and_not_confirmed`. Each was seen to fail without its fix.
