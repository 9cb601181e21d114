# Bug 613: a download failed in a folder that can't be listed

**Found by** a reading of the fixes for downloads in place.

**How it showed.** In a folder of mode 300, a download ended with "Permission denied".

**Cause.** A folder is synced through a descriptor, which takes the right to list it.

**Fix.** `sync_folder_of` then syncs the whole file system, through a file in the folder. Both sinks use that one function.

**Cost.** Such a sync waits for other programs' writes too. FUSE ignores it, so the download is still refused there.

**Test.** `a_folder_that_cannot_be_listed_takes_a_download_of_either_kind`, which failed without the fix.
