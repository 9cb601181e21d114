# Bug 385: a console took another download to have ended, and then took its share

`a_tcp_download_keeps_its_share_of_the_line` had failed once in ten runs on busy cores, leaving TCP 29%. That run's log was not kept, so this is its likeliest cause and not a proven one.

The test's set-up was run with 16 homes, seven times, on busy cores. The worst of those 112 left TCP 34%. After 20 s of sharing, that console saw no queue for 2.8 s, and climbed to the whole line.

**Cause.** Part of the other download's queue passes for the path's own delay, and the allowance for the clocks' drift hides 4 ms more every 20 s. What is left of a queue of 20 ms can then be under the 7 ms that count as one.

**Fix.** The line is idle only if, as well, no more than a tenth of its samples show half that much.
Of 64 simulated lines with queues of 12 to 20 ms, TCP had under 30% on ten, and now does on six. The two of those that were traced miss the other download at the start, which is not mended.

**What failed.** At first, any one sample with half as much counted, unless the delay had fallen. Wi-Fi's jitter then kept a console at half of an idle line, in seed 9100082 of `recovery`.

**Cost.** A line whose jitter often holds every packet of 40 ms for 3.5 ms can still do that.

**Test.** `another_download_whose_queue_is_partly_hidden_is_not_taken_to_have_ended`. Its two lines left TCP 20% and 11% before.

## Behind a policer

Tracing the known issue of policers showed a second fault. Trains of packets pass a policer at the speed of the link before it, and the console took that for its line. It held twice the line's rate for the whole download, and half of its packets were dropped.

It now disbelieves such a train if it saw no queue and its search won nothing. In `a_policed_line_is_not_taken_for_the_link_before_it`, drops fell from 40,000 to about 2,000.
The cost is that beside BBR, on a policer or a queue of 5 ms, 3 of 10 simulated downloads got slower, two of them by 2.3 and 3.6 times. They had kept their share only by that flood.

Cubic behind a policer still gets only 4 to 12%. It makes no queue, and costs the console about 1% of its packets, just as a lossy line does. That is still a known issue.
