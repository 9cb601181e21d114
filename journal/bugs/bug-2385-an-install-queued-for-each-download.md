# Bug 2385: an install queued again for each of its downloads

The tester of the fix for bug 2377 installed a small build at a full edge that always had eight rivals waiting. An install is several downloads in a row, and each went to the back of the queue. Before that fix, each had taken the place that the last had left, by jumping the queue. We had noted this as a cost, and it is too large a one.

The downloads of one install now share the time at which the first began to queue. A later one says in its first probe that it has waited since then, so it is invited to the place that has just come free, or else to one of the next. Another title starts afresh, and so does the same after ten minutes with no download.

In the tester's script the install took 93 s before and 48 s after, while rivals waited up to 45 and 42 s. Those waits are random, so the project's script fixes the order of the queue instead. All eight of its rivals got in before the install ended without the fix, and none with it.

We did not have the edge keep a place for the identity that had left it, since the next download may go to another edge. A gateway that keeps reading one title now keeps its standing for that title too. Tests: `a_titles_standing_in_the_queue_outlasts_a_download_but_not_a_long_break` and `core/install-queues-again-for-each-download.py`.
