# Three leads that led to no change

## Bytes that are sent after a restart

An edge trusts a sealed copy when it starts, without reading it. We asked whether it can then send bytes that it has not checked. It can't, since each block is proved and each row is checked as it is read.
On a real edge, every block and precoded row of a 12 MB title was damaged while the edge was down, with a console already waiting. After the restart it sent no channel packet and 21 kB of unicast, handshakes included, and the console was told that the title was lost.
With no damage, the same run sent 12,310 channel packets.

## An idle edge with the most titles

With 65,002 titles, of which all but one shared an object, an idle edge of the dev build used 1.05 cores. The channels' thread used 0.92, as it reviews every title with each heartbeat. Three such edges on four cores all said `serving`,
a 40 MB title came wholly by multicast in 7.5 s, and `revoke` worked. So this costs CPU, and we saw it break no promise. A much slower core could delay heartbeats, which we did not try.

## Keys that are committed at 5 s

A tester's script needs a log entry between 4 and 5.5 s into an epoch, to choose which edge is elected. Since [bug 18](bugs/bug-18-revoke-is-late-through-an-election.md), keys are committed at 6 s, so its set-up depends on chance.
Committing at 5 s and giving the key out at 6 s would lose the slack: an edge that is cut off in between has the key and not the revocation. Committing at 5.5 s would halve it. We left the schedule alone.
