# Bug 2332: a call-off that came too late did not say so

**Found by** a tester. The leader died 0.4 s before a branch's move, and the studio called the move off 0.1 s later. The change landed after the move, and six players got the preload's key. The command exited 0 and printed the same as when it is in time.

**Cause.** Nothing compared the release's time with when the command began and when its change took effect.

**Fix.** Each edge compares every catalogue with the one before, and keeps the last 256 releases and moves that were undone after their times. Once its change is made, a command asks which of those were still to come when it began. If any was, it fails and names the build. This covers `branch set`, `back` and `remove`, `reschedule`, `withdraw`, and a `publish` or an `import` that puts a title off. At first we missed `import`, and a timed move to another build, which leaves the branch on the build that got out. A tester found both. The second also showed that an edge serves such a change in two steps, the first of which only writes the old move down as made, so the edge remembers each move for as long as it stands. A command that began after the time is an ordinary rollback.

We weighed two simpler ways. The time at which the command returns says too little: with one edge cut off, a call-off that was in time returns 2.5 s late. And the edge that takes the call can't answer alone, since a call-off goes to every edge at once, and one that gets it after it has been applied sees no difference.

**Cost.** Each of those commands makes one more call.

**What is left.** The first current edge to answer decides. One of 0.7 can't say, and one that has restarted since the release does not know. One that applied the change late may report a call-off that was just in time.

**Tests.** `every_way_to_call_a_release_off_is_late_from_its_time_on`, and the three scripts `studio/late-*.py`.
