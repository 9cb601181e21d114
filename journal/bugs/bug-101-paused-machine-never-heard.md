# Bug 101: an edge whose clock stood still, or was slewed, was never heard again

**Found by** the tester of the core, who gave each edge a clock of its own.

**How it showed.** One of three machines was paused for 2 s with its clocks, as in a live migration. Half a minute later another edge was drained. Every console was then refused, while both
remaining edges said `serving`. Slewing a clock back by 1 s at chrony's default limit did the same, with no pause at all.

**Cause.** `StalenessFilter` drops a datagram whose transit, measured between the two boot clocks, is 300 ms over the least that the connection has seen. That least could rise by only 1 ms a second,
for drift. The wrong guess was that boot clocks only drift: NTP slews them too, by up to a tenth. So each second that a clock lost silenced its edge's heartbeats for 1,000 s, on a connection that stayed up.

**Fix.** The least is now that of the last one or two seconds of listening. A gap between arrivals counts as 300 ms at most, so that a pause of the receiver does not age out the very figure that shows its backlog to be old.

**What was rejected.** Only raising the allowance for drift to a tenth: a step of 4 s would still take 37 s to heal, and a pause of 3 s would let in datagrams twice as old. Only starting again after a second
of stale datagrams, as the report suggested: a slewed clock would then go unheard for one second in five.

**Cost.** A queue that stands for over 2 s is taken for the path's delay, as it already was on a new connection.

**Tests.** `a_clock_that_stood_still_or_is_slewed_is_soon_heard_again`, and `a_pause_in_the_middle_of_a_backlog_does_not_make_it_fresh` for the other side.
