# Small gaps go by unicast

## The problem

The first run of `full-size.toml` shared its machine with other work (load average 30 to 100). It was void, but told us
something: median stretch 1.90, 9 of 24 unfinished after 15 minutes, 4.2% unicast. The line was unused for 57% of the ideal
time. A 45 s cut on a quiet machine had given 1.085.

At a gigabit, a socket buffer holds a tenth of a second or so. A console that is not scheduled for longer loses a slice of every channel.

## Finding it

Three consoles, 8 GB, 700 to 1,000 Mbit/s, each stopped for 180 ms nine times. Only the faster lines overflow their buffers.
One run each; the lab calls all three void, as it counts those drops against the host.

| Console | Median | Worst | Unicast |
|---|---|---|---|
| As it was | 1.321 | 1.333 | 0.56% |
| A break in all channels is not congestion, and gaps of under 0.05% are fetched as they appear | 1.079 | 1.274 | 0.37% |
| The same, with gaps of under 0.1% taken out before each plan (5f7b956) | 1.079 | 1.089 | 0.42% |

The first guess was that the losses made the console back off. The log of the slowest one in the second row showed no back-off at
all. It was the gaps: each needs a timed join a lap later, and nine stalls cost 18% of the time for 0.5% of the bytes. The
middle row's gap rule was never committed; its limit was just under the size of these gaps, and it could not see those that a
resume leaves.

## The rule

A run of needed blocks under 0.1% of the object, which no joined channel is about to bring, is fetched by unicast. The
allowance grows only with blocks really missed, up to 1% of the object, so an undisturbed console spends nothing.
