# Bug 350: one edge's bad disk made `publish` fail

**Found by** the tester of the core.

**How it showed.** One edge of three had a read-only disk with a bad sector, or its writes hung. `publish` failed after 30 s beside a healthy majority.

**Cause.** The file always went to the edge that lacked least, even if that changed nothing.

**Fix.** An edge that has gained nothing from an upload goes behind the others.

**Test.** `spread::tests::an_edge_that_gains_nothing_from_an_upload_makes_way_for_the_others`. It fails if the choice ignores earlier uploads. The tester's script passes with either fault.
