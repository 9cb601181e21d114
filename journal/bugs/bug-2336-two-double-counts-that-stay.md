# Bugs 2336 and 2337: two ways to count a download twice, which stay

We read the code for both, and built no fix.

**2336. A `get` that is stopped in its last check, and then has to fetch a block again, counts twice.** The last report goes out with the last block, before that block is synced. The next run finds a file that lacks a block, exactly as if the first had been stopped a moment before its report. The edge can't tell either, since a console may well download one title twice. A rule by time or size would only move the wrong answer. The fix is a random number for each download, kept in the resume record and sent with the last report. That changes the record's format and the `Sink` of every application with its own storage. An edge also keeps records for only a minute, so a later run would still need the record to say that it has been counted.

**2337. An onlooker's copy of a key pass's first try counts again at a second edge.** An edge takes a second first try of one report for another download ([bug 1491](bug-1484-counts-with-no-copy.md)). Marking every report by a pass as a repeat would mend `status`. But Prometheus would then count each such download 30 s late, and both edges would still take credit for the copy. The same random number would mend it. Until then it takes someone on the console's path, and a request expires within a minute.
