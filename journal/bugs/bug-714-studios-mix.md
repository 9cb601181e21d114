# Bug 714: one studio's builds reached another

**Found by** the tester who followed up the other reports' leads.

**How it showed.** The operator's publish of `team6-race-1.0` followed `team17-secret-1.0`, and named it in a public index. While `hawk-forge` was revoked, the new studio `hawk` downloaded its held build.

**Cause.** Names were compared only up to their first digit. The check for overlapping studios left out revoked ones.

**Fix.** `studios.rs` says whose a name is, and a base must be the same studio's. Only the fleet's own folder knows every studio, so another admin's takes the longest prefix that could be a studio's. A revoked studio keeps its prefix while any title or branch has it.

**Cost.** Another admin needs `--from` for names such as `kestrel-42-win64`, which can't be told from those of a studio `kestrel-42`. Issuing a prefix that overlaps a revoked one needs a running fleet.

**Test.** `studios_stay_apart_whatever_their_names_and_after_a_revocation`, which fails with 0.5, and `a_digit_in_a_studios_name_does_not_make_two_studios_one`.
