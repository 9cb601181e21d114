# Tests that failed by chance

## The problem

CI failed once on `a_leader_that_is_cut_off_either_way_is_replaced`, which had always passed. So every test binary that uses
real time, sockets or processes was run again and again, as `scripts/repeat-tests` does, on a 32-core virtual machine with other
work on it. Its load average went from 20 to over 3,000. That was luck: most of the faults below showed only under load,
and each is a race that a quiet machine can lose too.

## Faults in the product

| Test | Failed | Cause | Now |
|---|---|---|---|
| A cut-off leader is replaced | 3 of 300 | A leader claimed the lead for 900 ms after a majority's last answer, the earliest that a follower campaigns. But the follower that campaigns need not be the one that answered, which may vote after 600 ms. | It claims it for 600 ms. 0 of 400. A new test that cuts the followers off in turn went from 37 of 40 to 0 of 400. |
| Four of the file sink's | 6 of 60 | One test starts a process. Between `fork` and `exec` it shares every open file, and so the lock of a sink that another thread has just dropped. | The sink unlocks before it closes. 0 of 100. |
| Consoles' own troubles, in the lab | Once | An address changed just as the old path's probe timer ran out, and a debug assertion in quinn killed the edge. The state is harmless. | That crate is built without debug assertions, as in a release. |
| A fleet outlives its founder's disk | 1 of 40 | The founder listened for 0.5 s and then founded a second fleet. Redialling and a heartbeat take about 0.35 s. | It listens for 2.5 s if it is alone in its config. |
| A revocation precedes the next epoch | Once | It had a fixed 0.4 s to reach the leader, of which redialling takes 0.2. | The leader also asks every voter, for up to 1 s more. |
| A removed leader is shut out | 1 of 40 | A removal was refused for good if a needed edge had been silent for 0.6 s. | It waits 1.5 s for it. |
| An edge is restarted at once after a kill | 1 of 2 whole runs | Most likely the old process still had its ports. Its output was not kept. | An edge waits up to 5 s for its `data_dir`. |
| Bytes go out once; a region without multicast | 8 of 20 on a busy machine | These publish one channel at 96.5% of the slowest line. A console whose first measurement was 4% low, or that cut its rate once, had no channel that fitted. With no channel it got no samples, so it stayed on unicast for good. | A rate that fits no channel is raised, and a slight cut keeps the slowest channel. |
| A restarted leader takes the time from others | 1 of 40 | From reading: a survey that ended after the edge had caught up turned elections back on. | It is dropped. |

Waiting in the first test until the old leader had noticed would have made it pass, and left two edges saying that they led.

The founder's fix only widens a window. An empty disk with an old config can't know that the fleet has grown. A mark left by `init`
would tell a new fleet from a lost disk, but not where `data_dir` is elsewhere, so it was not built. The manual of that time
stated the limit.

## Faults in the checks

| Check | Failed | Cause |
|---|---|---|
| The audit's `short` | 7 of 48 | A channel with no members stopped near a fault, and started on another edge a lap later, at the same block. That looked like a slow failover. The lab now writes `events.jsonl`, and the audit counts only the gaps of the edge that was hit. |
| Status sums the edges | 1 of 20 | It wanted every edge in one status, which leaves out an edge 0.4 s late. It now takes the next full one. Waiting longer in the product would slow every status just after an edge dies. |
| Channels have the operator's MTU | 11 of 11, once bursts had changed | The port's filter judged the length of a whole batch of packets, and dropped half of them. The edge's interface now sends single packets. |
| A killed download resumes | Once | It took room on disk for bytes written, and the sink had begun to reserve room ahead. |
| Two of the commands' | Never | From reading: they let go of ports that another test could then take. |

## After the fixes

On 8 cores of the same machine, at three commits, there were 15 runs of the fleet's tests, 12 each of the edge's, the commands'
and the lab's, 95 of the audit's `short`, and 12 of each smaller binary. One failed: at a load average near 2,000, a lab console
had no answer for its first 3.2 s, and so was never refused before the release. One run of each of the four on 2 cores passed too.
The load was mostly lighter than before, and 15 clean runs can't rule out a test that fails one time in six.

## What still fails on a starved machine

These have limits that a machine with no CPU to spare can't meet. They were left as they are.

| Test | Limit | With CPU to spare | Load average when it failed |
|---|---|---|---|
| The lab's smoke run | Stretch of 2 | 1.15 to 1.20 | Over 350 |
| Real multicast, and shaped homes | 1.5 copies sent; 5% by unicast | 1.10 to 1.15; 0.5% | Over 180 on 20 cores, with six sets of them at once |
| The fleet's changes and handshakes | 4 s and 2 s | | Over 170 |
| The founder's wait; a stale broadcast | 2.5 s; 0.15 s to spare | | Once each, at about 350 |
| The lab's and the audit's fault runs | 1 s for a failover, 60 s in all | 0.38 to 0.49 s | Over 400, where it was noted |

Freezing a test's processes for 0.3 s every 1 to 3 s, as a busy host does to a virtual machine, failed nothing in 8 runs each of
the fleet's and the edge's tests, 4 of the lab's and 30 each of the fabric's and the sockets'. One test of the commands can't be treated so, since a stop interrupts its `recv`.

## The kernel tests on a busy machine

The first guess was that a token bucket of 3 kB loses rate when its timer is late. It was wrong. These are the copies sent in six runs
each of the test that kills a sender, all at once on 6 cores beside 24 busy loops:

| Bucket | The test's niceness | Copies |
|---|---|---|
| 3 kB | 0 | 1.14 to 1.97 |
| 30 kB | 0 | 1.23 to 1.78 |
| 30 kB | -15 | 1.22 to 1.70 |
| 3 kB | -15 | 1.12 to 1.15 |

A sender that waits for a core sends in bursts, which really do fill its members' lines. So the tests' hosts now go before other work, as
machines of their own would. No bound was changed. Why the larger bucket costs a tenth more with this single channel was not found.

The second guess was that one short pause of the sender takes consoles off a lone channel. Pauses of 50 ms cost no unicast in 10 downloads. A
line that dips from 22 or 20.5 to 17 Mbit/s for 0.3 to 0.6 s, twice, does: 8 consoles took 25.9 to 28.5 s, and 5.5 to 21 MB of 50 by unicast. With the
slowest channel kept through a slight cut, seven took 22.1 to 23.2 s and under 0.2 MB, and one took 39.7 s and 18 MB.

## The fleet's tests on 2 starved cores

The fleet's whole suite ran nine times on 2 cores, 32 tests at once, beside 16 busy loops. Two of the first three runs had one failure each, and the
last six had none. One failure was a fault in `continue-without`, since mended. The other was a first publish that got no quorum in 4 s, at about the time
that the machine's disk filled up. That test then passed 48 times of 48 under the same load.

`edges_restart_one_at_a_time_with_no_lease_lost` failed once, in a run that took 121 s where 35 is usual, while the machine was waiting on its disk for a
quarter of the time. Its output was not kept. It then passed 270 times of 270, 150 of them on 2 cores beside 100 busy loops. So lack of CPU does not
explain either failure. Slow syncs might, and that is not shown. Putting the tests' logs in `/dev/shm` would take the disk out, and was set aside
because a container's is often only 64 MB. No limit was changed.

## On 2 cores, and what a whole run needs

With wire version 2 complete, each binary that uses real time was pinned to 2 cores of an otherwise idle machine: the commands' twice, and the
lab's, the fleet's, the edge's, the fabric's, the sockets' and the file sink's three times each. None failed by chance. One of the commands' failed
both times, on a message that had been reworded. The commands' tests take 8.5 minutes there, and under 2 on 24 cores.

A CI run once failed 17 tests because its disk was full. `.ci/run` leaves about 5 GB in `target/` without incremental builds. Its temporary files peak at
3.1 GB when 24 of the commands' tests run at once, and are deleted as each ends.

## Shaped lines with slow leaves

`shaped_lines_with_slow_leaves_are_served_by_multicast` failed 2 of 18 runs on a busy machine. One home's line carried up to 1.6 copies, where 1.13 is usual and 1.25 the
bound. The consoles' logs showed two causes, both in the product.

**A slow leave tested as fast.** The request for the test's train carries word of the leave. With three consoles the channel then often had no member, so the edge stopped it, and the
train found room. The console later swapped a whole line of channels at once, and overflowed it for 2 s. In a large crowd the channel runs on.

Now the edge counts a member for a channel that a console left in the 0.5 s before its train, until that train ends. The console holds no key for it, so the limits
on held channels are as they were. Holding back word of the leave was the other option, and was not built. Any request for a channel must take that word along, to stay
within those limits, and the planner asks for its next channels at about that time.

| | Slow leaves that tested as fast | Runs that failed |
|---|---|---|
| Before | 53 of 75 | 2 of 18 |
| After, eight runs at once on 8 cores | 0 of 72, in the 24 runs that were logged | 0 of 48 |

The edge can't tell a leave's test from another train, so any train has this effect. What that costs the backbone in a large run was not measured. A test that begins over 0.5 s after
word of the leave can still find the channel stopped.

**A console takes its own queue for another download's.** This is not mended. A budget 0.5% over the line fills a buffer of 20 ms, and the next train finds it full. Counting a visible, flat queue as
the console's own cut those verdicts from 4 in 63 downloads to 1 in 81. The test still failed 3 of 24 runs then, so that change was not kept. Two of the 144 lines in the runs above
carried 1.22 and 1.247 copies, and the rest at most 1.18. Those two were not logged, so their cause is not known, and the test may still fail now and then.

## Relays on a starved host

`relays_serve_homes_without_multicast_through_their_faults` failed once on two cores, beside another lab, with over 10% of the bytes from the edges. Its scenario gave 0.1% in 16 runs of 16
with two at a time on each core in a release build, and 14 to 38% in 30 of 30 with two and a half on each core in the dev profile. The likely cause is that consoles take a starved
relay for a slow one, though no log was kept that shows it. The test now takes four of the cores that labs share out, and its bounds are the same.

Logs now show it. With three labs on each core, every run had 9 to 24 verdicts of slowness, and downloads took over twice their time. A console is meant to leave a relay that gives it under half of the slowest line.
The first fix of [bug 300](bugs/bug-300-late-relay-idles-its-port.md) does not help: over 12 runs each, the edges sent 11 to 29% (mean 18%) without it, and 15 to 30% (mean 23%) with it. The second was not tried here.

## A disk that stays busy

`an_edge_whose_disk_is_full_says_so_until_it_has_room` failed once after all its checks, as `umount` found its disk busy. Most likely another test had forked while the file of junk was open, as with the file sink above. Such tests now wait for their disk to be free.

`second-try-drops-changes.py` also failed once after its checks. It deleted its folder while its edges still wrote there, and now stops them first.
