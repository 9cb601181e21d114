# Bug 205: one clock's step held a fleet that had an edge down

**Found by** the tester of the core.

**How it showed.** One edge of three was down. The follower stalled for 0.9 s and its clock jumped 15 s, as in a migration. The fleet served nobody until `restore --resume`.

**Cause.** A long jump may be a rollback with memory, so the follower stopped vouching. The stall ended its session, so the leader judged the disks again, and found one absent and one doubtful. Only a leader that had kept a session was excused.

**Fix.** If just one running edge has jumped, and another that vouches was current in the last 7 s, the jump is excused. To lose a change in that time, the others would have had to elect a leader, confirm the change, and have a machine restored.

**Cost.** If every machine is rolled back with its memory and only one clock then jumps, that clock no longer holds a fleet with an edge down. It never did with all edges up.
A stall of over about 4 s with such a jump can still hold a fleet with an edge down, since it may have been a rollback.

**Test.** `one_clock_that_jumps_in_a_brief_stall_holds_no_fleet`. Only the tester's script was seen to fail without the fix.
