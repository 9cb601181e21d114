# Bug 711: `publish` listed half of a file, and a folder's `.git`

**Found by** the tester of a studio's season, and the tester of the known issues.

**How it showed.** A file that was finished while the folder was hashed went out at its earlier length. A player got the password in a checkout's `.git/config`.

**Cause.** The folder was listed first, and writers were looked for only after the hashing. Nothing could be left out.

**Fix.** Writers are looked for straight after the listing. The folder is listed again after the hashing, before the first upload and before the index, and any change of a name, size or change time fails the command. A folder of version control is refused at any depth, unless a flag says to keep it or leave it out.

**Cost.** Three more listings of the folder. A job that publishes a checkout needs a flag. A copy that stays paused between two files for the whole publish still can't be seen.

**Test.** `a_file_that_grows_comes_or_goes_after_the_listing_is_named`, and `version_control_is_refused_unless_it_is_to_be_left_out_or_kept`, which fails with 0.5.
