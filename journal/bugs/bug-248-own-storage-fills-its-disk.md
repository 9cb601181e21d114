# Bug 248: an application's storage filled a disk that its title fitted, in two ways

**Found by** the tester of the fixes to the console's files.

**How it showed.** With no scratch path, a cancelled version's rows stayed in the temporary folder, and every download of the next version ended with a full disk. On exFAT with 1.8 times the title free, a download took channels and failed at the end.

**Cause.** Temporary rows are named by hash, so no other object's download touched them for a week. A `ScratchFile` planned as if the blocks went to another disk, which matters where rows can't be punched out.

**Fix.** Other objects' unused rows are deleted, oldest first, if they alone keep the title from fitting that disk. The plan counts the blocks too.

**Cost.** The library can't tell where an application's blocks go. If that is another disk, the first may drop a paused title's rows for nothing, and the second may choose unicast for nothing. A hotfix still can't use an older version's rows without a scratch path.

**Tests.** `another_objects_rows_go_only_if_that_makes_this_one_fit`, and `where_files_have_no_holes_any_sinks_blocks_need_room_besides_its_rows`. Each test that is named fails without its fix.
