# Bug 890: a relay with enough room filled by unicast

**Found by** the tester of connectors.

**How it showed.** On a disk of 150 MB, a relay took all of a title of 63 MB by unicast. The manual asks for 136 MB.

**Cause.** A relay reserves the room for a title's blocks first. Its scratch file did not know that, and asked for room to hold a generation twice.

**Fix.** The relay tells it, with `ScratchFile::beside_reserved_blocks`.

**Cost.** None that we know of.

**Tests.** `rows_beside_reserved_blocks_need_room_only_for_themselves` and `relay-fills-by-unicast-on-a-disk-of-its-size.py`, which failed in CI before.
