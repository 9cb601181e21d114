# Bug 64: behind a unicast download, small titles and wanted ranges starved

The tester of the console's library found it. A title of 1 MiB had half of its bytes after 40 s, while a large one took 136 MiB.

**Cause.** The title that has the line lent room only from a rate that channels had measured. With no channel it lent nothing.

**Fix.** `Transfer::budget` gives one total, from which layers and loans are taken. Where unicast fills the line, the total is the cap, or else the fastest line on sale. The small title now takes 1.3 s.

Unicast's rate is not measured, as was planned. Two connections share a line by their own congestion control, so a loan only has to be large enough. No cost is known.

The first form took the layers off the fastest line on sale. Where one layer is nearly that fast and a home drops most of it, that left unicast nothing, and five seeds of the tests failed. Layers are taken only off a measured rate or a cap.

**Test.** `a_download_by_unicast_lends_part_of_its_cap_to_waiting_titles`.
