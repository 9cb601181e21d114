# Bug 302: A console that was always late never left a dead relay

Found by reading, while looking for bug 88's silence when thousands lose their relays.

**How it showed.** Only in a test. A console that ran once in 600 ms kept its orders at a relay that sent nothing.

**Cause.** Any sleep of over 550 ms began the relay's time afresh.

**Fix.** Only the part of a sleep beyond 550 ms is excused.

**Cost.** A console that wakes from a long sleep gives its relay up to 550 ms to be heard, and not 1.1 s.

**Test.** `a_console_that_is_always_late_leaves_a_dead_relay` fails without the fix.

## When thousands lose their relays

The gaps of 12 s in bug 88 were between the bytes of stand-ins, which never complain and so are never refused. The lab ran 2,000 real consoles of 200 kbit/s on four full cores, with one edge, and paused both of their relays.
With backbones of 20 and 300 Mbit/s, the longest silences were 9.3 and 9.0 s, so promise 3 held, though some consoles had only refusals for 43 s. Many had yet to start when the relays stopped.
That is one run each, on a build that had this fix and the attempts of [bug 303](bug-303-slow-line-keeps-changing-source.md). A crowd of 4,000 was not run.
