# Bug 920: while 0.5 led, a list stopped upgraded edges in control groups

**Found by** the tester of restores and upgrades. The fix for [bug 912](bug-912-an-estimate-stopped-edges.md) caused it.

**How it showed.** Two upgraded edges had control groups of 128 MiB. A list of 500,000 was taken until both exited.

**Cause.** Under a leader of 0.5, only the edge that takes the call guards the others, by the counts in their heartbeats. An edge with only a control group had stopped giving one.

**Fix.** Every limited edge gives its count, from when it first serves. A list is also refused beside a running edge that is past its count already.

**Cost.** None that we know of.

**Test.** The tester's script, `list-under-a-leader-of-0-5-stops-upgraded-edges`, which was seen to fail without the fix.
