# Bug 66: a queued console rested for 15 s that no edge had named

The tester of overload and limits found it.

**Cause.** The rest grew with the time in the queue, and was told to the application as the edge's word. It dates from before edges named a time.

**Fix.** A console rests for the named time, and for 2 to 3 s at least. It tells only the named time, and counts its silence from the end of that. Refusals now come at most 5.0 s apart.

At first the edge was changed to name 3 s at least. That was undone, since the console has to be right with older edges anyway.

**Cost.** A small queue asks up to five times as often. The edge's waiting list still holds each shard to 200 probes a second, for up to 6,000 consoles.

**Tests.** `a_console_rests_no_longer_than_it_is_told_however_long_it_has_queued`, and the simulation's check of refusals. The test that a full fleet is asked ever less often asserted the bug, and now bounds the steady rate.
