# Bug 20: `unrevoke` failed for good after 1,048,576 consoles

The tester of the gateway found it. The log counts each console's undone revocations, so that an edge of another history can't pass on one that was undone. It limited those counts as it does the revocations, and a count is never dropped.

The limit was meant to bound a snapshot, and did not: the guard already keeps an entry for every console that was ever edited. New edits have no such limit, and the entries of 0.3 keep it, as they are applied again. A snapshot therefore grows with the consoles that have ever been revoked, and a call between edges may have 1 GiB.

Test: `stamps::consoles_can_be_let_back_in_however_many_have_been`.
