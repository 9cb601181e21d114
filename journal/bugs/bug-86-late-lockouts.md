# Bug 86: lockouts of over 25 s, and packets under an old key

**Found by** reading the project's own records of its audits.

**Lockouts of 26 to 28 s** were all of revocations made just as an edge was killed or frozen. [Bug 18](bug-18-revoke-is-late-through-an-election.md) has the cause and the fix. The 41 s was in a run of two million consoles on starved hosts, which was not repeated.

**A revocation that misses an epoch after an outage.** One that any edge in reach has queued now has up to 3.4 s to go first. One that no running edge has heard can't, and the promise counts from its commit.

**A frozen sender's last batch.** The sender checked its lease and then made a system call, and it could be stopped between the two. An edge that stopped itself on the way into `sendmsg` sent that batch 26 s later.
A revoked console learns nothing from it that it would not have had from a sender that never froze, but the promise says that it can open no packet, and it could.

We first thought that only a queueing discipline could drop packets by a deadline. But the kernel runs a pending signal's handler before a thread's next instruction. So each sending socket now has a timer on the boot clock, set 500 ms after the lease was checked.
Its handler points the descriptor at a file that is no socket, until the lease has been checked again. The same edge then sent nothing on waking until it had a new key, 0.4 s later.
It costs three system calls for each socket every 50 ms, two descriptors, and some unsafe code. A packet that the kernel has already taken can still be late, as any packet in the network can.
The test is `a_thread_that_wakes_after_its_deadline_sends_nothing_until_it_has_another`. It needs the new call, so only the real edge was seen to fail without the fix.

**A paused virtual machine** whose clocks all stopped, and that wakes cut off, can't be fixed. Take two runs. In one, an edge is cut off. In the other, it is paused at that same moment, and wakes cut off a minute later.
Its clocks, its memory and what it hears are the same in both, so it does the same in both. In the first it must keep its channels while it has keys, so in the second it sends under them a minute late.
Giving up that promise would only shorten the time, since an edge sends between any two messages that it hears. What it sends is just what was due under those keys, and it stops once any of its clocks jumps or it hears other edges.
`an_edge_that_wakes_cut_off_with_every_clock_stopped_still_uses_an_old_key` shows it.
