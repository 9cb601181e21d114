# Bug 885: an edge that could not start blocked every ban

**Found by** the tester of the fixes to long lists. The fix for [bug 900](bug-900-lists-stop-every-limited-edge.md) caused it.

**How it showed.** One of three edges was restarted under too low a limit on memory, and exited. The healthy majority then refused to revoke even one console.

**Likely cause.** The leader kept to the smallest limit that it had heard of, though the bans had already outgrown that edge.

**It was mended as [bug 913](bug-913-dead-edge-blocks-bans.md).** Before that, we tried leaving out the limit of an edge that the number of bans had outgrown. The case still failed, so that was undone.

**Test.** `tests/known-issues/history/edge-that-cannot-start-blocks-every-ban.py`.
