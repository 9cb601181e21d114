# Bug 87: an edge that its members filled stayed full, and dropped them

**Found by** runs of `edge_load`, in which the cause had not been traced.

**How it showed.** One shard took 20,000 stand-ins, on about half a core. Busy loops then held it to a tenth of a core for 90 s. Keys ran out 36,077 times, and from 80 s on the edge closed 18,821 members' connections.

**Cause.** Holding a crowd off cost more than serving it. A shard read 64 datagrams in a turn even if it shed them all, so it never got past the stale ones, and heard no acknowledgement. QUIC then repeated every hold and key,
and the sweep kept its pace whatever that took. A shed datagram did not count as a sign of life, so in the end the members were closed as silent.

**Fix.** A shard that is behind now divides its time.

- It sheds stale datagrams until it reaches fresh ones, and sweeps at most 256 consoles between two reads.
- While swamped it repeats nothing for 12 s, and sends a key in the packet of a hold.
- A shed datagram keeps its console's place. Silence counts as an outage, and unread acknowledgements no longer make a link seem jammed.
- Unicast gets a turn for every 128 messages, besides its ten a second, since nobody finishes without some.

| Build, with a tenth of a core | Overload | Keys ran out | Members dropped |
|---|---|---|---|
| Before | 90 s | 36,077 | 18,821 |
| Only a bound on the sweep, of 128 | 90 s | 6,405 | All |
| With shedding, no repeats, and keys in holds | 55 s | 75 | 0 |
| With a bound of 256, and unicast's share | 55 s | 0 | 0 |
| The same | 90 s | 1 | 0 |
| The same, with a twentieth of a core | 100 s | 62,767 | 1,955 |
| With silence as an outage, and a tenth again | 90 s | 0 | 0 |

Each row is one run, and the changes were not measured apart. Holds ended within seconds of the overload. Two real consoles that were downloading as it began finished at their full rate.

**Wrong guesses.** We first blamed the sweep alone. Sending keys with every hold, in an outage too, raised the simulation's load on a choked edge from 1.72 times the usual to 1.93, so only a swamped shard does that.

**Members that were never at fault.** Even with all that, 163 stand-ins were dropped after a release. One whose join was answered late did not report for 25 s, which no console does. With that mended, none was. This probably
explains the 57 of [edge-cpu.md](../edge-cpu.md), which was not run again.

**Cost.** On a swamped edge, a lost packet is repeated only after the next hold is acknowledged, which takes up to about 10 s.

**What is left.** Unicast is still a trickle at that load: at most 0.1 of 29 kbit/s for each stand-in. With a twentieth of a core there is no time for a hold and a key for each member, which is a known issue. Stand-ins never move, whereas a real
console whose holds lapse looks for another edge. The members that lacked keys in the largest runs were on starved hosts of the lab, and those runs were not repeated.

**Tests.** `tests/edge/out_of_cpu.rs` in `tidecast-sender`, and `a_swamped_edge_repeats_nothing_and_its_next_message_shows_what_was_lost`. Each fails without its fix. Only `edge_load` covers the shard's loop over stale datagrams.

## With a twentieth of a core

A sweep then took 10 s or more to go round. Once that passed 12 s, QUIC repeated every hold, which doubled the work, and keys ran out.

**Fix.** A sweep that would take over 8 s goes ahead of the socket, and a swamped shard repeats nothing for 30 s.

| Build, for 100 s | Keys ran out | Members dropped |
|---|---|---|
| Before | 6,003 | 382 |
| Only the longer wait before repeats | 229 | 7 |
| Both | 22 | 12 |

That is one run each, with the shard alone on its core beside the busy loops, so the first row can't be compared with the table above.

**Cost.** Such a shard reads less, and its unicast fell from 3.6 to 1.3 kbit/s for each member.

**What is left.** Each member needs a packet in every epoch, so there is a share of a core under which no design has time. A member that was not heard for 80 s is still dropped, since the shard can't tell it from one that has gone.

**Tests.** `keys_go_before_the_socket_on_a_shard_that_has_no_time_for_both` is the old known issue's case. `a_swamped_edge_repeats_nothing_and_its_next_message_shows_what_was_lost` now waits 20 s, and not 6. Both fail without the fix.
