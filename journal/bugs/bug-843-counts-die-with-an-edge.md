# Bug 843: counts of downloads died with an edge or its disk

**Found by** the tester who kept a record of clients' requests, and in the manual.

**How it showed.** After each disk was replaced in turn, `status` counted 0 of 9 downloads. Links' counts left out any edge that was down.

**Cause.** The other edges' copies were used only for an edge that did not answer, and had no links.

**Fix.** An edge that starts with no saved counts asks the others for theirs before it gives them new ones. That kept only 6 of the 9, since edges that had just restarted got the third's copy only after 30 s. An edge that has been out of reach now gets everything again at once. Links' counts are copied too, once a second, and only those that have changed.

**Cost.** An edge adds up its links once a second. A link is listed only if a running edge has had a console below it. The counts of an edge that is removed still leave with it.

We did not find a way to make the bytes of an edge's last 25 ms exact. The edge acknowledges a report before another has a copy, and the console can't know whether that copy was made. Closing that gap takes a record for each console on a second edge, or a round trip between edges before each acknowledgement.

**Test.** `an_edges_counts_outlast_its_death_and_its_disk`.
