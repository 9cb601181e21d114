# Bug 755: edges took a read of the archive for proof that they could write it

**Found by** the tester of the fleet's core.

**How it showed.** One read-only mount kept a healthy majority from starting. A full archive turned a cut of 5 s into an outage. Two read-only edges passed the lead back and forth, so nothing was confirmed.

**Cause.** An edge had one fault, which any read cleared.

**Fix.** A fault of writing lasts until a write works, and the edge tries one each second. Meanwhile it founds nothing and inherits no lead, but still pledges and verifies, since a quorum may need it. A founder tries a write before it asks a seated voter to leave. Followers try one when their leader reports the archive down, so the lead goes straight to one that can. A trial may fit where an entry does not, so an edge whose real write has failed lets others go first for two minutes.

**Cost.** A trial that works leaves an object of 6 bytes. A cold start in which some voters never stopped takes two more round trips. One after a power cut takes none.

**Test.** `a_full_archive_ends_no_group_that_could_go_on`, `an_edge_that_can_only_read_the_archive_keeps_no_group_from_starting` and `the_lead_passes_straight_to_an_edge_that_can_write_the_archive`. Seeds now draw read-only archives.
