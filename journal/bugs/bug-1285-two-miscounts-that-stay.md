# Bug 1285: two miscounts of finished downloads that stay

**Found by** reasoning, in bugs [1126](bug-1126-counts-through-a-death.md) and [1132](bug-1132-what-testers-found-in-counts-and-alerts.md). The first has since been [mended](../counting-downloads.md), and the second is still open.

## An edge dies while it is cut off

**How it showed.** Sixteen consoles downloaded again and again from three real edges. One was cut off from the others for 8 s, killed and started again.
In two runs, `status` counted 171 of 169 downloads and 177 of 176. Without the kill it was exact in both.

**Cause.** The edge saves its totals, which have completions that no witness has. Their consoles report those elsewhere, and what named them died with the process.

**What was weighed.** The edge could save only what a witness has, but a fleet whose edges all lose touch and then power would lose more counts than it does now. It could save the completions' names too, and take back those that others have counted. That needs a new question between edges, and was not built.

**Test.** `a_download_is_counted_once_though_its_edge_dies_while_it_is_cut_off`.

## No edge takes a last report within 8 s

**Cause.** Only the console knows that it has finished, and it must be free to exit. A longer wait would hold every `get` up in an outage, and would only move the limit. So no fix is possible short of a record that the console keeps and reports on a later run.

**Tests.** `a_download_that_ends_in_a_long_outage_is_counted` is expected to fail with an outage of 12 s. `a_download_that_ends_in_a_short_outage_is_counted` passes with one of 2 s.
