# Bug 1305: two builds that are published again together don't get their patches back

**Found by** the tester of the core, in a record of clients' requests under faults of the archive. It is **not mended**.

**How it shows.** All disks are lost, and two jobs publish neighbouring builds again. Both exit 0, and the patches between those builds stay withdrawn. Players download more than they need to, until either build is published once more. It broke the record's claim that parts share their build's withdrawal in both of two runs of that scenario. No part was more open than its build.

**Cause.** Each command looks at the other builds once, as it starts. Each then finds the other's build down, and leaves the patches to it.

**Why no fix was built.** A command could look again at its end, and go round once more if another build has returned. But the other command may by then have withdrawn a lost patch, and no command may undo a change that came after its start. So the second round could fail a publish whose build is whole. A real fix needs a mark for a patch that is given up, which is not a withdrawal.

**Test.** `tests/known-issues/history/builds-that-return-together-lack-a-patch.py`, which is expected to fail.
