# Bug 135: a read-only folder could not publish once a certificate was revoked

The tester of the new record found this regression from the fix of bug 31, which learnt of revoked certificates by writing them to the folder. I had taken that failure for the safe side, but a routine renewal would have stopped a build machine for good. The publish now keeps the list in memory.

Test: `records::a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked`.
