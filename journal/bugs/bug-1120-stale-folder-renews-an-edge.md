# Bug 1120: an old copy of the fleet's folder gave an edge a certificate that was revoked already

**Found by** the author of the fix for [bug 849](bug-849-stale-folder-issues-a-revoked-certificate.md), which left it open.

**How it showed.** With neither an edge nor the archive in reach, `certificate renew` warned, and then replaced the edge's key all the same.

**Cause.** A fleet's only edge may need a new certificate before anything can answer, so the command never refused. It also took any one edge's word for the fleet's, though an edge that is shut out is not told of its own revocation.

**Fix.** It renews no edge unless it has heard from an edge that is in touch with a majority, from most edges, or from the archive. `--force` is for an operator who knows that the folder has missed nothing.

**Cost.** `issue-admin` and `issue-studio` now need the archive too while only a minority of edges answer.

**Test.** `an_old_copy_that_nothing_answers_renews_no_edge_unless_it_is_forced`. It was seen to fail without the fix.
