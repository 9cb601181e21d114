# Bug 361: an emptied partial file cost all of its rows

**Found by** the tester of the fixes to the console's files, as a lead.

**How it showed.** A download had 32 MB of rows when its partial file was emptied. After `get` had checked the installed version, all 42 MB came again.

**Cause.** An empty working file counts as unused, and is deleted. A missing partial file means "start afresh", so the rows went too. A check of the installed version did that at once, and any run that ended before an edge answered did it for the next.

**Fix.** A partial file that is found empty beside rows gets a length again, when a sink is made and when it is dropped.

**Cost.** None.

**Test.** `an_emptied_partial_file_costs_no_rows_whatever_runs_next`, which fails without the fix.

**What the fix broke.** With the record lost too, the rows of the very version that was installed stayed for good. Their own header now says whose they are. `the_rows_of_the_installed_version_go_though_their_record_is_lost` fails without that.
