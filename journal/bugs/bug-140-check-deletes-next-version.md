# Bug 140: a check of the installed version deleted the partial download of the next

**Found by** reading the code for the leads of the tester of the clients.

**How it showed.** A launcher that verifies the installed version at each start, while the next is half downloaded to the same path, lost that half each time.

**Cause.** A sink that found its object at the path deleted the working files, whichever object they were of.

**Fix.** They are deleted only if the resume record names this object, or none.

**Cost.** The partial download of a version that was given up stays until the next download to that path, or until it is deleted.

**Tests.** `a_check_of_the_installed_version_keeps_the_download_of_the_next`. It fails with the fix taken out.

**With no record.** A later tester found the same loss if the resume record was missing or damaged. Working files now go only if the record names the installed version, so those of an unknown version stay until
the next download to that path. The test is `a_check_of_the_installed_version_keeps_a_partial_download_whose_record_is_lost`.
