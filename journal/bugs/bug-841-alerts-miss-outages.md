# Bug 841: two alerts stayed quiet in outages

**Found by** the tester of what an operator reads.

**How it showed.** With a full archive, `TidecastArchiveFailing` fired for under half of 40 sets of scrape offsets. With only voters left, `TidecastNoMajority` did not fire.

**Cause.** The fault passed from edge to edge, and one evaluation without it began the two minutes again. `tidecast_serving` is 1 on an edge that only votes.

**Fix.** The first rule looks back a minute. By itself that paged for only 26 of the 40 sets within 150 s. All 40 did once an edge also kept a write fault until a write succeeds. The second rule also uses a new gauge. Changing the old gauge would have paged every healthy fleet that still has the old rules.

**Cost.** The archive's alert ends up to a minute late.

**Test.** `packaging/tests/alerts.yml`.
