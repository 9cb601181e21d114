# Bug 907: revoking a studio stopped consoles that had only key passes

**Found by** the tester of known bugs.

**How it showed.** In a full fleet, a dead edge's console stopped at a third of its title.

**Cause.** Any revoked certificate voided all passes, since a list has only serial numbers and an edge could have written passes.

**Fix.** The signer gives an entry a reason code if its record shows an admin's or a studio's certificate. Only a new entry without one voids passes. So a number that nobody knows still does, and so does any list from 0.5.
A mark in the serial number would have left out every certificate that exists.

**Cost.** None that we know of.

**What is left.** A holder still needs a place for its hash list and its last blocks.

**Test.** `only_an_edges_revocation_voids_key_passes`.
