# Bug 1268: new folders filled a card after the old game had gone

**Found by** the tester of folders, gateways and the C library.

**How it showed.** On exFAT with clusters of 128 KiB, an update that added 60 folders passed its check of room, and then ran out under its journal. A disk with too few inodes did the same.

**Cause.** The check gave each folder 4 KiB, rounded each file to that, and counted no inodes.

**Fix.** It takes the disk's cluster for both, and counts the entries that are still to be made. The cluster is the lesser of what the disk says and what the work folder really takes, since NFS gives the length of a request there. Inodes count only on a disk that shows some as used.

The tester of players met the same cause with 40 small files, once [bug 1260](bug-1260-long-file-replaced-a-save-on-exfat.md) had made a full disk an error for a copy. The room is now also measured again once all is staged, since another program may have taken some.

**What failed.** exFAT through FUSE gives its free clusters as inodes, so the first version blamed those for a full card. Bytes are now checked first.

**Cost.** On such a card, an update asks for 2 MiB more to spare.

**Tests.** `a_disk_with_too_few_inodes_stops_the_update_before_any_change`, `room_that_goes_while_an_update_is_staged_stops_it_before_any_change` and `tests/known-issues/installs/new-folders-fill-a-card.py`, which were all seen to fail without the fix.
