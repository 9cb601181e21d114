# Bug 951: a download from a near server was left a third of a short queue's line

**Found by** CI. `a_tcp_download_keeps_its_share_of_the_line` failed there, and was known to fail now and then on a busy machine (K86). That run's figures were not kept.

**How it showed.** The busy machine was not the cause. In 26 runs with CPU to spare, TCP's share in the 78 homes was 0.31 to 0.48, and about a third of them lay within 0.02 of the test's bound for the median, which is 0.35.

**Causes.** The consoles' logs showed two.

1. TCP with next to no round trip keeps half of a queue of 20 ms full at all times, so the console sees only 10 ms of it and takes the line for policed. Behind a policer it tries the whole line every few seconds, to learn whether the other download has ended. Each try, with its slow leave, took the line for over 4 s of every 12.
2. The same download fills the queue again during the console's pause. The pause counted the delay that had been hidden only if it saw the queue empty. So the console believed itself alone, and took 3 to 18 s to learn otherwise.

**Fix.** No try is made while a trace of a queue still shows. A pause that never sees the queue empty still finds the other download, if a whole threshold of delay had been hidden and the line lost packets before the console filled it.

**Test.** `a_download_from_a_near_server_keeps_its_share_of_a_short_queue` wants over 0.4 on 16 simulated lines. Those lines gave 0.23 to 0.46 without the fix, 0.23 to 0.49 with only its first half, and 0.43 to 0.49 with both. On the kernel, 48 homes in 16 runs now leave TCP 0.40 to 0.51, at a load average of up to 96 on 32 cores. No bound was changed.

**Cost.** Such a console takes longer, since it has only its share. On a policed line whose jitter holds a fifth of all samples for over 3.5 ms, it notices the other download's end only at its next search, which was not measured.

## The other two tests of real homes

These are not mended. With six runs at once on three or four cores, `shaped_lines_with_slow_leaves_are_served_by_multicast` failed 2 of 24 runs and `lines_that_slow_and_recover_stay_on_multicast` 4 of 24. One home's line then carried 1.31 to 1.33 copies. The logs show two ways.

- The first climb measures 26 to 28 Mbit/s on a line of 23.7, probably as a late sender's burst passes the token bucket. The console then takes its own overflow for a link's ceiling.
- The first climb measures 20.6, again and again to three figures, and the console believes in another download. That is what it would get if the line also carried 6.3 Mbit/s that it does not count. What that is was not found.

Two fixes were tried and dropped. Starting the backlog anew when its queue falls broke three simulated tests, and still measured 27.8 once. Cutting again after a mild overflow passed those tests, but 6 of 84 runs failed under a heavier load, so it showed no gain.

A later look showed it in the simulation, as `a_late_edge_does_not_make_a_console_misjudge_its_line`, which is expected to fail. The edge stalls every 80 ms as the download begins. With stalls of 20 and 30 ms, five and three seeds of 16 carried over 1.25 copies, and none did with 15 ms or less. The traces show three ways.

- The line's token bucket fills during a stall, and the samples leave out the stall's time. So a line of 24 Mbit/s measures 28 to 34.
- A search then takes the speed of the bucket's burst for the line's, and shares a line of 100 Mbit/s that is not there.
- A queue that empties during a stall passes for a fast leave.

No third fix was tried. It would have to keep every reading away from a stall, in each state of rate control.
