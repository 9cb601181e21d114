# Bug 1480: relays' own filling counted as delivered and saved

**Found by** a study of a provider's release day. With three relays and no player yet, `status` claimed 8.5 MB saved.

**Cause.** A relay fills its store as a console does, and its session added to `delivered_bytes` like any other. Its title's and link's figures already left it out.

**Fix.** Only a console's bytes count as delivered. What edges send to relays still counts as sent, since it crosses the backbone, so the saving is net of it.

**Test.** `tests/regressions/counts/relays-own-filling-is-no-saving.py`, which sees the bug in 0.6.
