# Bug 661: an update beside a backup filled the disk after it had ruined the old build

**Found by** the tester of folders.

**How it showed.** With a reflinked backup on XFS, or a hard-linked pack whose mode changed, the update met ENOSPC under the journal.

**Cause.** Shared blocks were counted as room that punching gives back. And an update that staged nothing skipped the only check of room.

**Fix.** A file with any shared extent gives no room, and every transaction checks the room.

**Cost.** A pack that shares only a few blocks is counted as if it shared all.

**Test.** `room_that_a_backup_holds_on_to`.
