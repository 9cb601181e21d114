# The repeater's data path

## The problem

A repeater has to fit a home's router, in 2 MB of flash and 16 MB of memory. On a server it has to beat a relay, or there is little reason to run it. The targets were 8, 20 and 25 Gbit/s a core for homes of 25, 100
and 1,000 Mbit/s, with 10,000 tunnels.

The ceiling is a C program that only sends one buffer to many addresses. On the same core and veth pair, in one run, it gave these Gbit/s a core:

| Method | 25 Mbit/s | 100 | 1,000 |
|---|---|---|---|
| `sendmmsg`, a packet at a time | 1.8 | | |
| Segmentation offload, every 1 ms | 2.9 | | 35.0 |
| The same, every 4 ms | 10.1 | 31.8 | |
| Segmentation in software | | | 7.0 |

So a send costs about 8 µs whatever it holds, and nearly all that matters is how many packets each one carries.

## The design

- **One send has all of a tunnel's layers.** A console of 25 Mbit/s holds three to six layers, and gets nine packets in 4 ms. A send for each layer would be back near the second row. Packets are wrapped once, and a send only points at them.
- **4 ms at most.** Rate control takes 7 ms of delay for a queue, and batches of a given time look like that much queue once the line is full. A fast tunnel is served every 1 or 2 ms, to keep its bursts short.
- **`sendmsg`, and not `sendmmsg`.** The call itself is a small part of those 8 µs, and each tunnel needs its own source address, which no safe wrapper of `sendmmsg` offers. The difference was not measured.
- **One thread answers, and others copy.** With a whole relay in each thread, the limits for an address would hold only in each thread, and a flood of requests would delay packets.
- **A socket for each flow.** Linux allows a socket 20 groups and a group 10 sources, so with shared sockets one customer could use up a group's sources. It also needs no raw socket, and so no privilege. The price is that only one UDP port is passed on.
- **Reports every 5 s,** where IGMP's default is 125. A console that loses power stops loading its line within 13 s, and a NAT keeps its port. 10,000 tunnels then send 4,500 messages a second.
- **Its own small crates.** `tidecast-net` needs `tidecast-wire`, and so a cryptographic library in C. The set-up of sockets moved to `tidecast-udp`, which both use.

## Measured

These are Gbit/s a core from the example `repeater_speed`, on a busy machine. Of its 10,000 tunnels, 240, 160 or 22 get packets, since one core can't fill more. The others hold silent flows, and report.

| Build | 25 Mbit/s | 100 | 1,000 |
|---|---|---|---|
| The first, one run | 7.6 | 20.7 | 22.3 |
| Flows with no packets are passed over at once | 7.0, 7.9, 8.0 | 21.4, 21.9, 22.3 | 22.2, 22.8, 25.8 |
| The same, with three cores to itself | 6.9, 9.1, 9.3 | 25.0, 28.3, 31.0 | 23.9, 25.6, 26.8 |

I guessed that looking through silent tunnels took a fifth of the core. The change gained no more than the spread, and the two were not run in turn. No profile has been taken. The next things to try
are `opt-level = 3`, for which there is room, since the program has 834 kB, and `--tunnels 0`, which would show what the silent tunnels do cost.

It took 3.5 MiB of memory for one home of 250 Mbit/s, and 12 to 21 MiB with 10,000 tunnels. The fuzz target `amt` found nothing in 706,614 runs.
The Debian package was built and passes lintian, but its unit has not run under systemd. The OpenWrt script has not been run.

## Built with musl

With `--features blake3/pure` and `rust-lld`, the build needs no C compiler for the router. It is static, and has 773 kB for aarch64 and 898 kB for x86-64.
The first stops under qemu-user 7.2, which lacks `IP_MULTICAST_ALL`, so it has passed no packet. The second served a home of 250 Mbit/s in 2.3 to 4.7 MB of memory.

These runs shared their cores with other work, and had no run with glibc beside them. So it is not known whether the machine, musl or [skipping overdue packets](wrong-routes.md) made them slower. Find that out first.

| Measure | Three runs |
|---|---|
| Gbit/s a core, homes of 25 Mbit/s | 5.9, 5.9, 6.0 |
| Of 100 | 11.0, 15.0, 8.0 |
| Of 1,000 | 20.4, 18.1, 15.6 |
| Stretch through the router at 250 Mbit/s | 1.162, 1.266, 1.460 |

It was the machine. Three builds were later run in turn, three times each, while other work shared their cores. The benchmark counts all that runs on the repeater's core, so each build's runs differ more than the builds do.

| Build | 25 Mbit/s | 100 | 1,000 |
|---|---|---|---|
| Before skip notices | 7.7, 7.8, 6.0 | 22.1, 26.8, 16.4 | 23.9, 22.2, 21.8 |
| With them | 8.5, 10.0, 6.1 | 18.6, 21.8, 17.5 | 28.1, 25.1, 23.3 |
| The same, with musl | 8.7, 6.0, 8.4 | 29.8, 16.3, 24.9 | 27.7, 21.9, 24.5 |

## Other implementations

GrumpyOldTroll/amt worked in both directions at the first try, through NAT, over IPv4. Its gateway warns of the address that follows the query in our Membership Query, which RFC 7450 allows, and carries on.
[The routes' entry](repeater-routes.md#measured) has the times. Only parts of the RFC could be read while this was written, so those runs are the main check of the format. IPv6 has met only our own code.
