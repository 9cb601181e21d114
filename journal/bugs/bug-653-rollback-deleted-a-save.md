# Bug 653: a rollback deleted a save

**Found by** the tester of folders.

**How it showed.** 1.1 shipped `profile.sav` by mistake. The player put their own back under that name, and the rollback to 1.0 deleted it.

**Cause.** A dropped name was removed whatever it held.

**Fix.** A dropped file is claimed like any other, and stays where it is if it differs.

**Cost.** A damaged file that a build drops stays behind.

**Test.** `a_changed_file_stays_when_a_build_drops_its_name`.
