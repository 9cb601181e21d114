# Bug 840: a region that was cut off was shown as receiving

**Found by** the tester of a fleet under a crowd.

**How it showed.** 35 s after the link to 20 consoles was cut, `status` gave their full rate, and `watch` flagged nothing.

**Cause.** An edge keeps silent sessions through a large outage, and their figures changed only with a report.

**Fix.** A console that has sent no packet for 5 s longer than its reports are apart counts as getting nothing. Packets count and not reports, since one that is told to hold off stops reporting but still acknowledges.

**Cost.** Its rate takes a few reports to recover, as it is an average.

**Test.** `a_crowd_that_has_gone_silent_is_not_shown_as_receiving`.
