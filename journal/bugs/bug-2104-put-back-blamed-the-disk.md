# Bug 2104: `put-back` blamed the disk for a pack that was just copied

**Found by** the tester of clients.

**How it showed.** Straight after a game was copied to ext4, `put-back` said that another program had changed the pack.

**Cause.** It compared all that it knew of the file, with the room that it takes. Its own sync made ext4 add a block of extents.

**Fix.** It compares the file's stamp.

**Test.** `tests/regressions/clients/put-back-blames-the-disk-for-a-pack-that-was-just-copied.py`.
