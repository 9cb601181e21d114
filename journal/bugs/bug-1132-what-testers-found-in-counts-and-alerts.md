# Bugs 1132 to 1134: what a new tester found in counts, alerts and readiness

**Found by** the tester of the fleet's fixes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1132 | After `remove-edge` under load, 148 of 156 downloads were counted. | An edge that reached no other said `Counted`, which is right only if it is the only voter. | Any other sends the console elsewhere after 2 s. |
| 1133 | The alert of lost changes outlasted `seed-archive --from EDGE`. | It went by the archive of the last cold start, and that seeding makes none. | It goes by the latest archive that the edge has heard of too. |
| 1134 | `status --wait` counted on an edge whose removal waited for the archive. | It looked only at the present voters. | It also looks at those that will be left. |

**Cost.** An edge that is cut off, and is then killed and started again, can have saved completions that their consoles have since reported elsewhere. Those count twice. That is [bug 1285](bug-1285-two-miscounts-that-stay.md).

**Tests.** The tester's three scripts, in `tests/known-issues/history/`: `removed-edge-says-counted-with-no-witness.py`, `alert-of-lost-changes-outlasts-the-seeding.py` and `spare-edge-is-one-that-is-being-removed.py`. The tester saw each fail without its fix.
