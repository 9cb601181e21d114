# Handshakes get whatever time members leave

## The problem

A shard that had been strained for a second halved its rate of newcomers each second, and regained a fifth each calm one. But newcomers strain any shard, since they take all the time that there is.
So a crowd shut itself out, and the core stood half idle.

## The design

A newcomer's first datagram waits in a queue, unopened. A shard begins eight handshakes in a turn that has emptied its socket, and otherwise one. It needs no estimate of its capacity.
Three other rules had also kept a crowd out.

| Rule | Now |
|---|---|
| A core that is 95% busy is full | Each handshake is allowed 100 µs of that. So a shard is full when under 500 a second fit |
| Those that are turned away come back 200 a second | While only the queue is full, they come back at twice the rate at which it moves |
| Every handshake that finds no room is refused, which takes its keys | A thousand a second are. The others' consoles hear from their probes |

Stand-ins used to come back after 4 s whatever they were told, which hid the second rule. They now use a console's own dialler.

## Measured

33,333 stand-ins arrived within a second at one shard, which had one core of a busy machine. The changes were not measured apart.

| Build | Until 99% had keys |
|---|---|
| The ramp, with the channels' thread on the same core | Only 44% after 120 s |
| The queue, with that thread on the same core and no link-time optimisation | 53 s |
| The queue, with a core to itself | 15.1, 17.1 and 17.6 s. It was 26.6 s while the whole test suite shared that core |

An arrival costs 325 to 380 µs there, of which public-key work is only a fifth. The rest is spread thinly over QUIC, TLS, the allocator and the kernel.

The second row shows what is left. The shard had half a core, datagrams waited over 50 ms, and it then took nobody for 10 s, by the old rule that strain is remembered for an epoch.
That rule was made for keys that came in bursts, which [a crowd's no longer do](key-slots.md). Shortening it needs `small-hosts.toml` on real machines first.

## The order of promise 5

An edge that is out of CPU still refuses newcomers and no joins. A member costs it 7 µs a second, and a console of 25 Mbit/s on unicast over 5,000, so the promised order would deepen the overload.
One way to keep the order cheaply is to refuse only a swamped shard's joins, and not those of members that have come from another edge. That was not built.

## Three shards and 100,000

On a quiet machine, 99% of 100,000 had keys after [29 to 34 s](key-slots.md#on-a-quiet-machine). An arrival cost 459 to 483 µs, which is only 16 s of the three cores.
From reading the code, we suspect the waiting list. A shard that is strained for a moment gives turns 5 ms apart, so 6,000 probes fill its 30 s, and those consoles stay away after the strain has passed.
That was not traced. Closer turns would need `small-hosts.toml` first, since returning crowds once [kept an edge down](out-of-cpu.md).
