# Bug 1280: `watch` changed a gauge on the edges

**Found by** comparing the manual with that of 0.5, which promised that `watch` can change nothing.

**How it showed.** Since [bug 1121](bug-1121-alerts-miss-lost-changes.md), a page that found a loss set `tidecast_lost_changes` every 10 s. The manual had been reworded to allow that.
So a page that ran from an old copy of the folder could keep a paging alert on, even after `seed-archive` had given those changes up.

**Fix.** Only a comparison that may write tells the edges. The page still shows the loss, and the manual has its promise back.

**Cost.** A loss that only `watch` has seen raises no alert, unless Prometheus sees it by its own record. `status` and every change still raise it.

**Test.** `every_change_and_a_read_only_status_fail_on_a_fleet_that_has_lost_a_removal` now reads the gauge after the page has shown the loss, and again after a change. It was seen to fail without the fix.

## The rest of that comparison

We compared the manual, the packages, every command's `--help`, the config keys, the metrics, `tidecast.h` and the libraries' public types with 0.5's.
No option, key, metric or C function has gone. In Rust, two methods of `Build` have moved, and an enum and a struct have grown.
The changelog had its steps spread over six sections, lacked about a dozen, and gave two orders for edges and studios. It now starts with them all, by who must act.
