# One client and one server

## The problem

The state machines stopped short of QUIC. Dialing and the connection table lived in the drivers, so the simulation had its own
copies of both, over a hand-made QUIC. The copies had drifted: they lacked the repeat of the handshake's last flight and the
pings, on which promise 3 rests. An edge also read its disk on the threads that hand out keys.

## Choices

**Time.** quinn wants `Instant`, which only a clock can make. One reading stands for time zero, and everything else is an offset
from it. A controller's `window` gets no time at all, so the endpoint leaves the time in a cell that its controllers share. A cell
for each connection would have needed a transport configuration for each.

**Replay with real TLS.** We expected to need a fake cipher. Only the lengths and times of packets matter to a simulated network,
and Ed25519 and X25519 have fixed sizes. A certificate's serial number was the one length that could vary, so it is now fixed. Each
thread of the simulation makes its own certificates, which lets the replay test show that they don't matter.

**Watching sessions.** The checks need to see messages, which are now encrypted. `Host::observe` shows them each one, and can change
nothing. Three planted bugs used to reach into the copied driver. They now drop datagrams, or feed the check a false count or
message, since a hook that could alter a session would have shipped in every edge.

**Reads.** A read is a cell that the requester holds and a disk thread fills. Dropping it cancels the read, and nothing can evict a
result before it is used. A session looks again after a quarter of the read's age, so no wake has to be routed back to it. Reads
run 30 ms ahead of what a console has really been sent. Going by what it asks for would let any console pin a great deal of memory.

**A crate for the profile.** A feature on `tidecast-trust` would have kept certificate making out of consoles too, but features
unify across a workspace, so our own builds would never have shown a mistake.

## What it cost

| | Before | After |
|---|---|---|
| CPU for a `faults` seed | 0.15 s | 0.2 s |
| Unicast to 100 consoles, Gbit/s a core, three runs in turn | 3.6, 3.8, 3.9 | 3.7, 3.6, 3.8 |
| 5,000 members: a member-second, an arrival, memory (one run) | 24 us, 542 us, 21.1 KiB | 26 us, 631 us, 22.3 KiB |

"After" includes the disk threads, and the other changes of the same release. At first unicast was about a tenth slower on the shard
alone. quinn asks for the window twice a packet, and working it out took 4% of the thread, so it is now kept for a batch.

## What it found

All 282 seeds passed on real QUIC at the first run, which we had not expected. Fresh seeds then found an old bug: a block that an edge
could not read counted toward the copies that its console had had, so after a disk healed the console was throttled as a greedy one.
