# Bugs 943 to 949: what the fixes to rollbacks, detours and moves left open

**Found by** two new testers of those fixes, at fe75866c. Bugs 943 to 945 are [mended](bug-1000-one-rule-for-a-backlog.md). For the others, no fix had been tried, and the causes were only read. Each has a script in `tests/known-issues/history/`, which the README names.

| Bug | How it shows | Cause | New |
|---|---|---|---|
| 943 | A removed branch gives a private beta while half of a backlog is confirmed. | `anticipate` serves a rollback at once, and not a removal. | No |
| 944 | A rollback in an outage stops a branch. | `anticipate` does not ask whether the earlier build is served. Asking would bring back bug 723 for such builds. | With bug 723 |
| 945 | A rollback holds a build that was never held. | `is_unreleased` is true of any publish that is not confirmed. | With bug 721 |
| 946 | `status --wait` misses that no edge is spare. | `lack_of_spare` counts an edge on a detour, and lacks the guard's test that edges are in touch. | With the detours |
| 947 | Downloads count twice after `replace-edge` on the old disk. | The files of counts name no edge, and a removed edge's copy is now added too. | With bug 850 |
| 948 | `seed-archive` asks to give up changes that every copy has. | `check_moves` does not ask whether the copies know the mark. | Since edges follow moves |
| 949 | A repeated forced revocation exits 1. | The second run does not count the revoked edge as shut out. | No |

The fixes behind these were kept, since what they mended was mostly worse.
