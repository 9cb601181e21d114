# An edge that sends badly, or hears nobody

## The problem

An edge kept its channels as long as its heartbeats came. One whose sends all failed reported them as sent. One that was paused for
400 ms of every 500 never missed enough heartbeats, and gave a median stretch of 1.81, where two dead edges give 1.12. Meanwhile an
edge that only missed heartbeats stopped every channel and sent away every console, which turned a fleet's overload into a collapse.

## One measure, and one condition

A rule for each cause was the obvious mend: count send errors, count missed heartbeats, time the disk. But all three show as the same
thing, sending time that was missed, and so will causes that nobody has listed. A shaper on the edge's interface was one: it needed only
`IP_RECVERR`, to make the kernel report what its queue drops. Missed time fills a leaky bucket, which catches both a total failure in
0.4 s and a steady tenth in 5 s. A moving average with one threshold could do only one of those.

The condition is that another edge is better off, by a factor of two. Without it, an overloaded fleet would pass its channels round.

| Case | Before | After |
|---|---|---|
| One edge of five stutters for 50 s, on the fabric: median and p99 stretch | 1.81, 2.52 | 1.12, 1.33 |
| One edge of three gets an MTU of 1,300, on the kernel: unicast for 67 MB | Not run | 51 kB, and the edge names the error |
| One edge of three is shaped to 4 Mbit/s: the same | Not run | 22 kB |
| Every edge gets that MTU | Counted as sent, no warning | 0 bytes counted, and each edge says why |

## Wrong guesses

- **That edges which stall together would look alike.** Each wakes with its own new figure and its peers' old ones, so in the first
  test every edge thought the others better off, and 15 channels of 16 moved. The difference must now last 0.15 s.
- **That a late thread could always catch up in bursts of 1.25 ms.** A thread that wakes every 5 ms then sends a quarter of its rate.
  I saw this in the code after consoles on a host with a load of 200 reported delay growing by up to 23%, and left. Bursts now follow the thread's usual lateness. Adding
  all of the lateness to them made one stall lengthen bursts to 1.54 ms, so only lateness past half a burst counts.

## Sending while out of touch

Sending twice is safe, but it is not free: a member that is joined for both senders gets the channel twice on a line that has no
room for it. Stopping was the old answer. The new one is to keep sending and separate the two with the members' source filters.
The price is that an isolated edge's consoles stay with it for up to 16 s instead of 1.5, and channels that only they want don't start.

## Evictions

`MC_LEAVE` travels behind the key in one stream, so only a member that did get its key ever reads it. When an edge loses most of
what consoles send, evicting those that have not confirmed throws off members that were fine. An edge now evicts only while at most
one member in ten lags. Lockout does not depend on eviction, as a revoked console is simply given no key.

## What pacing and threads cost

`send_speed kernel`, six runs of each, on cores of its own in a busy machine of 32. Builds were run in turn.

| Build | Gbit/s a core | Gbit/s in all |
|---|---|---|
| Before: one thread, bursts of 2 ms, 76 channels (two series) | 9.7 to 12.8 | The same |
| With transmitters, read-ahead, bursts of 1 ms, and packets for an MTU of 1,400 | 8.3 to 9.8 | The same |
| Later, with a plan of 97 channels and the code for companions | 6.8 to 7.8 | 6.7 to 7.7 |
| That, with bursts of 2 ms | 7.4 to 8.2 | 7.3 to 8.1 |
| That, with bursts of 1 ms on two threads | 7.0 to 7.4 | 12.0 to 13.9 |
| That, on four threads | 7.0 to 8.2 | 12.7 to 27.9, with a median of 24.7 |

A core sends about a third less than it did. Bursts stay short, because consoles measure delay by them.
[edge-cpu.md](edge-cpu.md#why-channels-became-dearer) has the causes. One edge can now send a whole title's 12 Gbit/s, which one thread barely could.

## Packets that are lost after they leave

Fitness counts only what an edge can see. With a bridge dropping one edge's channel packets, as a router port with no multicast routing
does, that edge said `serving` throughout. Six consoles on three edges took 27.6 s for 21.5 s of bare bytes, and wrongly concluded that their
gateways allowed six groups. When that edge was the only unimpaired one, every byte went by unicast.

| Option | Why or why not |
|---|---|
| Edges join each other's channels | It tests the path between edges and not the path to homes, and needs routers to deliver multicast to servers. Set aside on paper |
| Blame a sender whose members acknowledge nothing | One home behind a firewall would then mark every edge in an idle fleet as sick. Set aside on paper |
| Count consoles that miss one sender while they receive from others | Kept. It needs no new message from consoles, as `MC_STATE` and `MC_ACK` already say it |

A console must find two channels silent, because homes with the same small gateway all fail the same join. A wrong verdict costs a handover of
about 20 ms and 15 s of `degraded`. The price is a slow verdict: it comes only when consoles' plans have led them to that edge twice, which took
26 s in the run above.
