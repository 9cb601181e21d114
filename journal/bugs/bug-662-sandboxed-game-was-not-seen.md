# Bug 662: a game in a sandbox was updated while it ran

**Found by** the tester of folders.

**How it showed.** A game had its pack open through a bind mount, and read 24 MB of zeros from it after the update.

**Cause.** Open files were compared by the text of their paths.

**Fix.** They are compared by device and inode, before the file moves and again afterwards. A write lease also finds programs that `/proc` does not show. It is not tried on NFS or SMB, which refuse it with the same error when nobody has the file open.

**Cost.** Two more opens for each changed file.

**Test.** `a_game_that_has_its_pack_open_by_another_path`.
