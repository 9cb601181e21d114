# Checking 0.7's promises

An independent checker, which wrote none of the code, recorded what clients sent and got while nodes failed under load, and checked that record against each promise.
The rig that does so was written for 0.5 and had not met the redesigns. This entry has its first run on 0.7, and the drills that were added for the new promises.

## Method

Real edges, an archive, a relay, gateways and consoles run in network namespaces around a bridge with kernel multicast and shaped lines. The rig shares no code with the product, but for a small console that logs the library's events.

- **Mixed records.** Up to 16 homes, three `get` loops, two gateways, four launchers, three admins and a studio work at once, on 3 to 12 edges. For 150 s, edges, sites, the relay and the archive are killed, paused, cut off, wiped and rolled back.
  A model works out what the catalogue could have been at each moment from the admins' commands alone, and judges every answer by that.
- **Scripted scenarios** each play one story, such as a restore, a power cut or a paused edge, and state their own claims.
- **In every run** each captured channel packet is opened, compared with all others of its key and number, and worked out again from the published bytes.

The checker first catches 74 planted breaches. The program was the dev build of 24e44b1e. Four to six runs shared six cores with other work, and those were 0 to 3% idle.

0.7 forced two changes to the rig, and none to a limit, a fault or a workload. A folder's `publish` needs `--product`, and a studio's copy on an edge now has a hexadecimal ID at the end of its name.
The packets' layouts needed none, since long runs change only objects of over one generation, and the rig's builds are smaller. So **the rig says nothing about long runs**.

## Totals

| Runs | Downloads | Gateway requests | Blocks | Packets | Commands | Longest silence | Longest lockout |
|---|---|---|---|---|---|---|---|
| 16 mixed records, with 147 faults | 9,373 | 5,070 | 527,883 | 5,981,831 | 8,508 | 5.5 s | 24.2 s |
| 64 scripted scenarios, two of them upgrades from 0.4 | 2,559 | Not counted | 338,726 | 5,011,794 | 540 | 6.7 s | 23.5 s |
| The three new records, one of them twice, and two old ones again, with 76 faults | 2,972 | 1,542 | 164,303 | 2,014,147 | 3,422 | 6.5 s | 23.2 s |

No block was wrong, no nonce was used twice, and no confirmed change was lost. The archive was always its own server, and never a folder or a bucket.

## The five claims that broke

| Scenario | Claim | Cause |
|---|---|---|
| `paused_briefly` | An edge that wakes stops a banned download within 0.5 s. It took 0.52 s | **The product**, as below |
| `record_odd_3`, `record_reboots_3` | Each packet has the published bytes. 64,715 and 88,283 seemed not to | The rig. It collects builds' bytes from folders whose names end in a digit, and so had none if the studio's ID ended in a letter. That foretold the second failure while it was still running. Both held once this was mended |
| `replay` | No channel changes its sender under replayed datagrams | Starved cores. Two edges logged that they lacked CPU for 15% of their sending time, and gave their channels up as they should |
| `half_dead_edge_of_12` | No packet is over 1 s late. 1,233 were | Starved cores, in the same seconds. An edge logged 12%, and eleven edges' packets pass through the rig's delay lines in Python. Those are the likely queue, but that was not measured |

The last two then held three times each with two runs on the six cores. No edge logged a lack of CPU, and no sender skipped a packet.

### An edge that wakes serves banned downloads

A miss of 17 ms on starved cores looked like noise. The edge's log showed otherwise: it had caught up 0.18 s after it woke, and went on sending until the sweep came to that console.
So twelve consoles took a title by unicast from one edge, which was paused while the title was withdrawn.

| Program and fault | What each console got after the edge woke |
|---|---|
| 0.7, paused for 8, 26 and 40 s | 65 to 589 kB, for 0.5 s |
| 0.7, cut off for 26 s | Nothing |
| 0.6, paused for 8 and 26 s | One block among all 24 |

An edge checks a suspended console again before it serves it. One that has just woken suspends nobody, in case the outage is brief, and so served the old orders unchecked. Connections now idle for 90 s, so that could come long after the 25 s of promise 4.
It is [bug 2022](bugs/bug-2022-woken-edge-served-banned-downloads.md). With its fix, one console of the twelve got one block.

## What is new in 0.7

| Promise | Checked by |
|---|---|
| A running download needs no place at an edge, on channels or at a relay. Its pass outlasts a restart of the fleet, and takes a new token | `pass-drill`, `record_passes`, `record_full_relay` |
| Each use of a pass is checked, so lockout stays at 25 s, at relays too. Nothing is served without a majority | The same |
| An answer to a pass is never longer than its request, and a copy gets none after a minute | `pass-drill` |
| A connection that was kept without a majority is checked again before it is served | The scenarios of paused and cut-off edges |
| A mirror's bytes are proven against a hash from a signed branch file that expires. Its faults are reported within 10 s | `mirror-drill` |
| An export's public folder has no held build and no plain preload | `mirror-drill` |
| Only an outage leads to the mirror, after the wait and at the profile's rate for a newcomer. Players return within 18 s, and keep their progress. A refusal stands through an outage and a restart | `mirror-drill` |
| A start from a checkpoint equals a replay, and a checkpoint is safe to delete | `checkpoint-drill`, `record_checkpoints` |
| Passes end with a revoked edge, and an hour after a removal. A console has one turn in the queue | Not checked here |
| The choice among providers, outsiders, pins, and the rate that an edge allows at a mirror | Not checked here |
| The feed grants nothing. A lower rate acts while the archive is down | Not checked here |
| Products, kept pieces of mods, studios that can't detect each other's files, and images of edges | Not checked here |

The drills are in [the audit](../audit/README.md), and the three new records are mixes of the rig. Each drill also has a mode that plants breaches in the running system: bans that are never given, a paused console, a released build that should be held, deleted refusals and so on.
They caught all 16 kinds. Three of those are planted in the record instead: an old request, a long answer and a wrong copy. The drills take two to four minutes each, so CI runs only their checkers' tests.

| Drill | Result |
|---|---|
| Passes, with 14 consoles and no free place | In five runs, three of them of later builds, no pass was honoured over 0.7 s after its ban or 1.7 s after the majority's loss, and no ticket that was seen over 20 s. The longest wait for the next percent, which takes 1.3 s and is shown every 2 s, was 8.3 s |
| The mirror | 20 installs met 10 faults, and each ended with the right build. Players came 7 to 11 s into an outage whose wait was 5 s, and left within 5 s of its end. Six refused players asked for nothing |
| Checkpoints | Six kinds of start gave the same reads, and the right 270 answers to consoles |

At ecc94f89, `record_5` and `record_passes` held on another seed, and so did the drills of the mirror and of checkpoints.

## Wrong turns

- The first pass drill saw passes honoured 5 to 7 s after a ban. Its sniffer read every packet in Python and searched `/proc` for each of the drill's own copies, so its times ran late. With a filter in the kernel and no such search, the latest was 1.6 s.
- The first `record_checkpoints` held, and proved nothing, since no edge had stored a checkpoint before the last restart. It now begins with a large map, and claims that some edge started from one.
- Consoles left the drill's slow cache for its relay, where their tickets can't be seen. The drill kept them from the relay's UDP port, and one run was still void, probably by TCP. It now closes both, and also checks each download's progress after its ban. The two records cover the relay's own way.
