# Bug 31: a named admin uploaded embargoed titles to a revoked edge

The tester of the operator's commands revoked an edge's certificate from the owner's folder, and published from another admin's. Most of the titles went to the revoked host.

Connections go by the folder's own list of revoked certificates, which only `status` and `list` brought up to date. The first call of a publish now has the edge ask a majority for that list, and returns it. The command goes by it before any edge is sent a byte. At first it did so by writing it to the folder, which was bug 135.

It costs one more round between the edges. Test: `records::a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked`.
