# Bug 86: lockouts of over 25 s, and packets under an old key

**Found by** reading the project's own records of its audits.

**Lockouts of 26 to 28 s** were all of revocations made just as an edge was killed or frozen. [Bug 18](bug-18-revoke-is-late-through-an-election.md) has the cause and the fix. The 41 s was in a run of two million consoles on starved hosts, which was not repeated.

**A revocation that misses an epoch after an outage.** One that any edge in reach has queued now has up to 3.4 s to go first. One that no running edge has heard can't, and the promise counts from its commit.

**A frozen sender's last batch** stays. The sender checks its lease and then makes a system call, and it can be stopped between the two. Only the kernel could drop the packets by a deadline, and that needs a queueing discipline that the operator would have to set up.

**A paused virtual machine** whose clocks all stopped, and that wakes cut off, stays too. Nothing that it can read differs from the moment before the pause. Once any of its clocks jumps, it now also stops being current at once, so it admits no console.
