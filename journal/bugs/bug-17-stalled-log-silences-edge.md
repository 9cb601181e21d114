# Bug 17: a stalled reader of its log silenced an edge that looked healthy

**Found by** the tester of overload.

**How it showed.** With the reader of standard error paused, about 280 downloads filled the pipe. Consoles then got no answer, and `/health` gave 200.

**Cause.** Shards wrote each download's last line themselves, and blocked. Nothing watched them.

**Fix.** Edges, relays and the gateway hand lines to a thread, through a queue of 64 MiB. When it is full they drop lines, and later log how many. At exit they wait for the queue as long as its reader keeps reading.
A shard that stops for any other reason makes the edge `stalled` ([bug 13](bug-13-healthy-while-serving-nobody.md)).

**Why not `tracing-appender`.** Its queue is bounded in lines and not bytes, and it leaves no note of a gap in the log itself.

**Cost.** Lines that are still queued are lost if the process is killed.

**Test.** `a_reader_that_stops_holds_up_nobody_and_each_line_is_written_or_counted`.
