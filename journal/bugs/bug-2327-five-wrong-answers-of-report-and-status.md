# Bugs 2327 to 2331: five wrong answers of `report` and `status`

**Found by** testers, in an operator's release day and in a record of a fleet under faults.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 2327 | `report` printed "Downloads: 0" and exited 0 when every edge had refused its log | It failed only if no edge answered `status` | It fails unless an edge that serves gave its log. It refuses the name of a build's part, and says that a title does not exist only if an edge has a majority | `operator/report-with-no-log-says-nobody-downloaded.py` |
| 2328 | Of 30 quick downloads by one console, `report` had 5 | Equal reports have one ID. The edges' count tells them apart by their first tries, and the report dropped all but one | The log says whether a report was a first try, and the report goes by the count's rule | `equal_reports_are_as_many_downloads_as_they_have_first_tries`, `record/report-leaves-out-quick-downloads.py` |
| 2329 | A power cut of every edge forgot 20 downloads that had been counted 5 s before | What was appended to the file `finished` was never synced | It is synced within a second, with its folder. The files of totals are synced before they are renamed | `record/power-cut-forgets-counted-downloads.py` |
| 2330 | A link's failed download vanished when its edge was removed | An absent edge's counts were added only to links that another edge listed | Edges give the rates of the links in their copies, and `status` lists those too | `operator/links-failures-vanish-with-their-edge.py` |
| 2331 | `status --wait` exited 0 with every relay and repeater down, though a branch was to move the next day | Three places each took a release to mean a title's own time, and the build was out on another branch already | All go by `Catalogue::coming_releases`, which counts a branch's move. So a relay also fetches that build ahead of the move | `a_relay_that_is_down_is_awaited_for_a_branchs_move_to_a_build_that_is_out_already`, `operator/status-is-ready-for-a-promotion-with-every-repeater-down.py` |

**Cost.** An edge that is serving syncs up to six small files and one folder a second. No console waits for that.
