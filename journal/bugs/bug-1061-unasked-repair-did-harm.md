# Bug 1061: the repair that `get` makes unasked could do harm

**Found by** a review of the exception that [bug 602](bug-602-get-wrote-in-place-unasked.md) kept for one sector.

**How it showed.** On a full disk, a plain `get` that mended one sector in place could do three things that a new file never does.

- It wrote to another user's file without knowing whether a program had it open.
- Its write cleared the file's set-user-ID and set-group-ID bits, unless root made it. So did `--in-place`.
- It emptied the paused `--in-place` download of another version, even if it then gave up.

**Cause.** A lease that Linux refused was ignored, whatever the reason. Nothing looked at the mode. The one block waited in the file that all downloads in place share.

**Fix.** The repair needs the lease, and leaves a file with those bits alone. Its sector waits in memory. `--in-place` puts the bits back, and stops if the lease shows that a program has opened the file since the last check.

**What was rejected.** Removing the repair. With these rules nobody can tell it from a new file that takes the name, and users have had it since 0.5.

**Cost.** On a full disk, another user's file, or one on NFS, needs `--in-place`. On a FUSE share, a lease knows only this machine's programs.

**Test.** `an_atomic_update_leaves_a_file_alone_unless_it_is_known_to_be_unused`, `no_update_in_place_takes_a_programs_special_mode_away` and `an_atomic_update_spares_the_paused_download_of_another_version`. Each failed without the fix.
