# What the fixes after 0.5 cost

## Retries and fallback

Consoles now probe more often in an outage, so the two scenarios that strain retries were run on 7778b48a and ff3d75e7, alternately, three times each. They ran side by side on a machine that did nothing else, with 16 cores each. All twelve runs exited 0 and kept every promise.

| Scenario | Measure | 0.5 | After |
|---|---|---|---|
| `outage-recovery` | p99 stretch | 1.303, 1.319, 1.314 | 1.303, 1.320, 1.306 |
| | Unicast, % | 0.279, 0.259, 0.256 | 0.330, 0.216, 0.210 |
| | Longest silence, s | 3.65, 3.52, 4.94 | 3.60, 4.95, 4.85 |
| `choked-edges` | p99 stretch | 1.154, 1.162, 1.157 | 1.152, 1.154, 1.153 |
| | Unicast, % | 0.123, 0.125, 0.126 | 0.127, 0.128, 0.131 |
| | Longest silence, s | 1.95, 2.37, 3.93 | 2.41, 2.32, 2.26 |

They were run in the same way on 7778b48a and eab84d27, after further changes to retries, key passes and rate control. All twelve runs again exited 0 and kept every promise.

| Scenario | Measure | 0.5 | After |
|---|---|---|---|
| `outage-recovery` | p99 stretch | 1.310, 1.289, 1.290 | 1.323, 1.312, 1.299 |
| | Unicast, % | 0.267, 0.178, 0.172 | 0.357, 0.270, 0.165 |
| | Longest silence, s | 3.87, 2.59, 5.51 | 3.55, 4.16, 4.97 |
| | Peak upstream, packets a second | 4,761, 4,852, 4,884 | 5,006, 5,157, 5,062 |
| `choked-edges` | p99 stretch | 1.154, 1.154, 1.151 | 1.153, 1.154, 1.153 |
| | Unicast, % | 0.126, 0.127, 0.125 | 0.131, 0.136, 0.142 |
| | Longest silence, s | 2.28, 2.32, 2.32 | 2.31, 2.20, 2.42 |

They were run a third time on 7778b48a and e51293bf, after the changes to complaints, late decodes and last reports. All twelve runs exited 0 and kept every promise. The upstream peak after an outage is 7% higher than in 0.5, and the runs took 5% more CPU.

| Scenario | Measure | 0.5 | After |
|---|---|---|---|
| `outage-recovery` | p99 stretch | 1.294, 1.299, 1.308 | 1.288, 1.305, 1.303 |
| | Unicast, % | 0.172, 0.180, 0.252 | 0.183, 0.293, 0.271 |
| | Longest silence, s | 2.49, 4.51, 3.74 | 3.19, 3.84, 4.10 |
| | Peak upstream, packets a second | 4,672, 4,856, 5,040 | 5,102, 5,186, 5,205 |
| `choked-edges` | p99 stretch | 1.155, 1.154, 1.153 | 1.154, 1.154, 1.155 |
| | Unicast, % | 0.125, 0.121, 0.125 | 0.131, 0.140, 0.131 |
| | Longest silence, s | 2.42, 2.30, 2.54 | 2.32, 2.38, 2.43 |

`implosion`, `rotation`, `failover` and `overload` each ran once on 705ec013, two at a time on 16 cores each, with a development build. All exited 0, with p99 stretches of 1.115, 1.389, 1.114 and 3.361. They were not run on 0.5 for comparison. After the last changes to leases and epochs, `failover` and `rotation` ran once more at 178ba961, and exited 0 with 1.117 and 1.389.

[Reading a file back at its end](bugs/bug-612-early-read-back.md) and [one transaction for a folder](one-transaction-for-a-folder.md) have their own figures.

## A release morning

`release-morning` was run on 7778b48a and 2e47dad3, alternately, on a machine of 32 cores that did nothing else. All 2,000 consoles finished in each run, and no promise broke. Nobody is revoked in it.

| Measure | 0.5 | After |
|---|---|---|
| Exit code | 3, 0, 0 | 3, 3, 0 |
| Median stretch | 1.115, 1.109, 1.117 | 1.122, 1.115, 1.120 |
| p99 stretch | 1.320, 1.169, 1.187 | 1.267, 1.405, 1.245 |
| Unicast in homes with multicast, % | 0.030, 0.018, 0.019 | 0.040, 0.089, 0.035 |
| Longest silence, s | 5.63, 2.10, 2.13 | 2.02, 3.27, 2.31 |
| Edges' CPU, s | 1,045, 1,003, 989 | 1,120, 1,039, 1,066 |
| Time that the machine waited for its host's cores, s | 18, 46, 94 | 122, 107, 252 |

The three runs that missed an expectation had no CPU to spare. The median is half a percent worse, and edges took 4 to 8% more CPU. The p99 is worse in two pairs of three. The machine was robbed of more time in each of the later commit's runs, so these figures can't show how much of that is the fixes'. For that reason the manual's figures, from an earlier run, were left as they are.

## A real disk

These are seconds for `get` on 7778b48a and 477092c9, alternately, from one edge on loopback at 4 Gbit/s to ext4. The page cache was warm, so 0.5 may have checked folders from memory, where they are now synced and read from the disk. Every copy matched its source.

| Task | 0.5 | After |
|---|---|---|
| Download a file of 2 GB | 13.01, 6.61, 6.87 | 7.07, 8.24, 7.09 |
| Install 2,000 files of 1 MB | 12.88, 14.70, 14.44 | 15.36, 12.22, 11.94 |
| Update 200 of them | 2.08, 2.13, 2.09 | 4.81, 4.81, 4.71 |
| Check the unchanged folder | 1.33, 1.40, 1.28 | 2.36, 2.44, 2.60 |

## The fleet's seeds

Of 100,000 fresh seeds from 2701090000, at 067162df, nine failed. [Bug 770](bugs/bug-770-founder-ignored-a-removed-edge.md) mended the second kind. For [the first](bugs/bug-720-commands-with-no-order.md) the model was eased, and the behaviour is an open bug.

| Breach | Seeds |
|---|---|
| The studio's commands have no order. In the three that were read, the fleet had put a release off where the model had not | 2701091741, 2701119742, 2701134265, 2701153900, 2701154349, 2701158138, 2701185348 |
| A second history was confirmed, after old disks and an old archive | 2701153170, 2701177333 |

None of 100,000 fresh seeds from 2701200000 failed at a9e3a401. After their faults, 951 took over 10 s to settle. The model was made a little stricter about clones afterwards.

The checker then came to [excuse much less](bugs/bug-1035-excuses-that-were-left.md), and the seeds to draw more. Two of 100,000 from 3301090000 failed at df660a36, and five of 100,000 from 3401090000 at 928d678d. They are open as bugs [1157](bugs/bug-1157-woken-edge-lacks-its-clones-grant.md), [1158](bugs/bug-1158-key-kept-by-a-late-leaders-time.md) and [1159](bugs/bug-1159-seeds-that-the-stricter-checker-fails.md).

After those were mended or judged again (bugs 1200 to 1204), one of 100,000 from 4101090000 failed at 70b54724, which was bug 1206. One of 100,000 from 4201090000 failed at 178ba961, which is bug 1208. In each sweep, 435 seeds took over 10 s to settle.

## The last fixes

These costs are in their bugs' entries, and were not timed against 0.5.

- An edge that stalls for 1.5 s sends nothing until it has a leader. After two voters of three were paused for 1.6 s, one download took 4.7 s, where it had taken 0.4 s.
- Channels return up to a second later after a gap in the keys, for each leader that tries.
- On exFAT through FUSE, an update writes each file twice, and needs the longest file's room once more.
- `publish`'s search for keys took 8 to 22% more CPU on 450 MB of real files than at 705ec013.
