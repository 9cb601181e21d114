# Running the old cases on 0.7

**The question.** About 400 small scripts each show one fault of an earlier release. Did the redesigns bring any back?

They ran once, eight at a time on a saturated machine, with the program of e3f263bd. Of the cases that 0.6 fails, 15 ran with that of f22baa2b.

| Cases | Passed as they are |
|---|---|
| The bugs of 0.5 | 211 of 218 |
| The bugs of 0.3 and 0.4 | 153 of 157, with `hard-disk-takes-twice`, which 0.6 fails |
| Those 15 | All |

| Case that did not pass | Why |
|---|---|
| `add-on-deletes-the-game` | It gives both builds one product. With two, it passes |
| `verified-folder-is-not-synced`, `folder-update` | They expect the record beside the folder, and the second the word "verified". With that changed, they pass |
| `plan-exceeds-relay-limit` | It has the old limit of relays. With the new one, it passes |
| `edge-cannot-restart-while-nfs-is-down` | Two cases built one image at once. Alone, it passes |
| `fleet-never-starts-from-distant-nfs` | The same, and it was not run again |
| `reserved-name-on-ntfs-leaves-a-journal` | `publish` now refuses its name |
| `read-error-deletes-the-journal` | Its set-up does not fit 0.6 either. A script in `tests/regressions` replaces it |
| `migrated-edge-aborts-under-a-ulimit` | Its set-up timed out in an unoptimised build of 0.4, and it was not run again |
| `deposed-leader-keeps-edge-serving` | Its set-up saw no leader in two runs of three, and in one with 0.6. The third passed |
| `video-leaves-line-idle` | **It failed,** with 1.37 times what is left of the line. It was not run again on quiet cores |

Of the other cases that 0.6 fails, the six faults of homes pass, and `full-link-is-not-cut` [still fails](common-loss.md). Those of recovery and `parts-starve-homes-without-multicast` were not run on the last code.

## A convoy that voids the timed tests

On a host that stole 25 to 39% of the time, 32 timed tests at once failed by the dozen, at a load of 600. A profile had a third of all samples on the kernel's lock of the task list, under `clone`, `exit` and `wait4`. Each call to an archive's folder starts a thread, so test fleets take that lock often, and a holder whose core is stolen stalls them all. On 16 cores, 16 at once, far fewer failed. Keeping the archive's threads for reuse is the thing to try.

Nine failed so, and all but one of those passed when run again with little beside them. That one, on killing an export, was not run again. `outage-recovery` passed beside them. `choked-edges` ran inside the convoy and exited 3, with a p99 of 1.61 for 1.35, and 8,053 packets a second upstream for 6,000. It needs a run on a quiet machine, since it has not passed since the fix for [bug 2023](bugs/bug-2023-retries-grew-with-the-fleet.md).
