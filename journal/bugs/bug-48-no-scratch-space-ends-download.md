# Bug 48: a lack of scratch space ended a download that unicast could finish

**Found by** the tester who ran the product as it is run in the field, and by the tester of the clients.

**How it showed.** On NTFS with 1.6 times the title free, under a limit on the size of files, and when the temporary folder filled up on the way.

**Cause.** Only the temporary folder was ever checked, and only at the start. Any later error of the scratch space was the download's.

**Fix.** The plan tests whether holes can be punched and whether the scratch file may reach its length, without writing, since that would raise SIGXFSZ. A lack of room for rows at any later time stops the channels
in the running client. The rows so far still count, and the rest comes by unicast.

**What was rejected.** Deleting the rows when their space fills up, which throws away what a decode can use. Starting the download again without channels, as the temporary folder did, opens the sink twice.

**Cost.** Such consoles take unicast from the fleet, where they used to fail.

**Tests.** `scratch_space_that_fills_up_leaves_the_rest_to_unicast_and_its_rows_still_count`, the test of `Room::plan`, and `a_limit_on_memory_or_on_files_or_a_full_standard_error_aborts_nothing`. The first fails with the fix taken out.
