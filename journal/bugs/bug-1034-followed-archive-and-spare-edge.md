# Bug 1034: bugs 946 and 948, of the spare edge and the followed archive

**Found by** the testers of [the fixes to detours and moves](bug-943-what-the-fleets-fixes-left.md).

| | Bug 946 | Bug 948 |
|---|---|---|
| How it showed | With one path of three cut, `status --wait` exited 0, and the stop of the middle edge ended the service. | After a move that the edges had followed, the new archive was lost in a power cut. `seed-archive` asked to give up changes. |
| Cause | `lack_of_spare` only counted edges. | `check_moves` took any edge with no group for one that may be from before the move. |
| Fix | An edge is spare only if, without it, some edge is in touch with a majority. | It asks whether most voters' copies have heard of the mark's ID. Those are from after the move. |
| Cost | None. | None. |
| Test | `an_edge_is_spare_only_if_a_majority_is_in_touch_without_it` and `detour-hides-that-no-edge-is-spare.py` | `followed-archive-cannot-be-seeded-again.py` |

Both scripts failed before the fixes. The unit test was not run without its fix.
