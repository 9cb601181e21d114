# Bugs 2150 to 2152: a report counted too many downloads, and understated peaks

**Found by** a tester, before any release had `report`.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2150 | One install was five or six downloads, with a median stretch of 1.00 for 1.16 | A build's index counted, and every check for an update fetches it. So did the ranges that a publisher reads of its base | `Name::is_listing` is the live page's rule, and now the report's too. Edges log no listing, and begin no period of peaks for one. A publisher's reads are `uncounted`, as an install's ranges are |
| 2151 | After an edge was killed, a link's peak was 8 Mbit/s for 48 | Peaks were in memory alone for five minutes | The open period is in `peaks.json`, which is replaced when a peak rises. The next run moves it into the log |
| 2152 | Downloads of 2.7 s on channels left peaks of 0.02 to 4 Mbit/s for 40, in four runs of five. Five by unicast were right | An edge knows a console's layers only from its reports, and these seem to have ended before any named them | No peak is below one download's mean rate from channels and edges. That rate is capped at the map's fastest line, since the console states it |

We did not append each rise to the log: with 100,000 links, rises would push the downloads out of it.

Our first guess for 2152 was the sampler's rest, which was a hundred times its *elapsed* time, and so grew on a busy host. That did not explain why unicast was right. It goes by CPU time now all the same.

**What is left.** A kill loses the sample that was under way, and a power cut whatever was not on the disk. Several downloads of a few seconds on different layers can load a link more than its peak says. An update through two patches is one download of each patch's build.

**Tests.** `an_install_is_one_download_and_checks_for_updates_and_publishers_are_none`, `a_killed_edge_keeps_its_peaks_and_logs_each_period_once` and `a_peak_is_no_lower_than_the_load_of_one_download`.
