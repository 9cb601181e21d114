# Bug 1500: channel data wiped a console's back-off and its wait for a place

**Found by** a study of crowds, as one of four causes of a storm of handshakes after the edges had paused for 4 s.

**Cause.** `Client::poll_output` told the dialer that the console was served at each `Progress`. Channels and relays bring progress with no edge. So a member that had been refused forgot that within milliseconds, and shook hands again about once a second, with no probe first.

**Options.** The study's patch counted progress only while there was a connection. That leaves two gaps. A console has a connection between its handshake and its refusal, and it keeps a dead edge's connection until it has another. In the second case each answer of "full" passed for the first, which earns no rest.

**Fix.** Progress counts only while an edge has made an offer on the present connection, and the dialer is not searching.

**Cost.** A member whose edge has died now waits as long as a full edge tells it to. The waiting list gives a turn to each probe, so that can be 30 s. It has its keys by its pass meanwhile.

**Test.** `they_queue_with_probes_alone_while_their_channels_bring_blocks`. In 40 s, twenty consoles of a dead edge sent 97 packets of handshakes and 513 probes before the fix.

## The crowds that test retries

Both scenarios have 3,000 real consoles. Each had 16 cores and its own network namespace, beside the other on one machine. 0.6 and 8907353c took turns, three times each, so the figures also cover bugs 1501 and 1502 and every other change between the two. All twelve runs exited 0, and none was void. Cells are in the order of the runs.

| | `outage-recovery`, 0.6 | 8907353c | `choked-edges`, 0.6 | 8907353c |
|---|---|---|---|---|
| Stretch, median | 1.27, 1.26, 1.26 | 1.26, 1.29, 1.27 | 1.12, 1.12, 1.12 | 1.12, 1.16, 1.12 |
| Stretch, p99 | 1.31, 1.31, 1.32 | 1.32, 1.38, 1.32 | 1.16, 1.15, 1.15 | 1.16, 1.19, 1.15 |
| Longest silence, s | 4.9, 5.2, 4.5 | 4.0, 5.2, 3.5 | 2.3, 2.4, 2.3 | 2.7, 2.1, 3.5 |
| Evictions | 17, 380, 311 | 55, 7, 2 | 0, 0, 0 | 0, 1, 0 |
| Refusals | 3,023, 3,254, 4,161 | 4,722, 4,608, 3,627 | 0, 0, 0 | 0, 5, 0 |
| Peak packets a second upstream | 5,014, 4,910, 4,924 | 4,788, 6,071, 4,789 | 2,395, 3,359, 2,972 | 2,542, 5,834, 2,351 |
| `recovery.back_s`, median | Not reported | 3.6, 3.7, 3.7 | Not reported | 0.3, 0.3, 0.3 |
| The same, p99 | | 11.5, 14.2, 10.8 | | 0.9, 1.3, 0.5 |
| The same, worst | | 24.0, 26.4, 20.1 | | 8.2, 4.1, 4.9 |

The new code's second run is its worst, and came within 3% of the 6,000 packets a second that `choked-edges` allows. The hypervisor kept that run's cores waiting for 2,593 s in all, against 67 s at most in the others. The fabric handled 139,313 and 93,373 packets late, against 619 at most. That probably explains it, but no run of 0.6 was starved so, and nothing shows how it would have fared.

In the other two runs, stretch is as it was and the peak upstream is no higher. Evictions after the outage look fewer, and refusals more, but the ranges overlap. In `choked-edges` both had a longer silence than any run of 0.6, and I did not find out why.
