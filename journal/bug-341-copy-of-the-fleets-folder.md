# Bug 341: a copy of the fleet's folder resumed without the other admins

**Found by** the tester of the operator's tools.

**How it showed.** A restored fleet was waiting for ana's folder. `restore --resume` with a publisher's copy of the fleet's folder ended the hold with no warning, and a title that she had withdrawn was served.

**Cause.** Any folder with the owner's certificate counted as the fleet's own, and its list of admins replaced the fleet's. The copy had no list.

**Fix.** Only a folder with files that only `init` writes counts as the fleet's own. The fleet stops waiting for a folder only when told that its certificate was renewed or its bans taken over, which an older copy can't say.

A second tester broke the first form of this, which went by `certificates.toml`. A copy gets that file from a `renew`, even a failed one, and a folder of 0.1 has none. Retirements are now written down, and not inferred.

**Cost.** A publisher's copy can't end a hold alone without `--without admin --without others`.

**What is left.** Nothing waits for a copy's own record. If the copy was made after the backup, the disks and every other folder are just as they would be without it, so no rule could. Nor can an old whole copy be told from the fleet's own folder.
To refuse changes from a partial copy would stop what the manual of 0.3 advised, and would not catch a whole one. The manual now advises a named admin's folder.

**Tests.** In `resuming`: `no_copy_of_the_fleets_own_folder_makes_it_forget_an_admin`, and for what is left, `a_copy_of_a_folder_that_made_its_own_changes_is_still_not_awaited`.
