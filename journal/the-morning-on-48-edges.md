# Five million consoles on 48 edges

These runs answer [questions 10 to 14](where-the-time-goes.md#the-questions-for-more-machines). Each was made once, in a release build without link-time optimisation, on virtual machines of eight cores. **All were void.**

## Choosing the size

Each eighth had 625,000 consoles and six shards an edge, and was stopped 80 to 120 s after the site's loss.

| Edges, and what they stand for | Build | Links, and the channels' peak | What happened | Core-hours |
|---|---|---|---|---|
| 6, for 48 | 24e44b1e | 12,500, 9 Gbit/s | It collapsed at the sender's death, with 70,000 on an edge. Hypervisors took up to 60% of three edges' hosts, so all channels went to a fourth | 29 |
| 6, for 48 | With [short queues](spare-time.md) and resting links, 5b9ea4fa | 100,000, 16 Gbit/s | **It recovered** from the sender's death in 15 s, and from the site's loss in 65 s. One edge held 165,000. Newcomers waited up to 57 s, and none lacked a key at a switch | 26 |
| 3, for 24 | The same | 12,500, 4.6 Gbit/s | It collapsed before the site's loss, at 120,000 to 165,000 on the two sound hosts. The third lost 37 to 51% of its time, and so did a host of the crowd | 20 |

The first two rows differ in their hosts' luck too, so they don't measure the change alone. A calm console cost a shard 25 to 28 µs a second in the first, and about 20 in the second.

A fleet of 72 edges also started and served, with 100,000 links and 192 relays, for 8 core-hours. With only 1,700 consoles each, an edge's talk with the others took about half a core. Eight such edges overloaded a host, so that run's waits say nothing.

We chose 48, as the fewest that an eighth had shown to recover. **That was a wrong inference,** and 72 would probably have done no better.

## The whole

It had 48 hosts of edges, 6 of whole consoles and 102 of the rest, and cost 591 core-hours. The build was 850357f0 with the rate control of aabbb235, which was about to land.
The hosts were first timed for 8 s. The fastest got the edges, and the slowest got a third fewer consoles than most. Hypervisors then took 7% of edges' hosts and 11% of the crowds', just before the site's loss.

| At, s | Edges up | Connections | Holders of passes, as edges counted them | Datagrams that edges dropped |
|---|---|---|---|---|
| 282 | 48 | 2.87 million | 0 | None so far |
| 329, after the sender's death | 48 | 3.22 million | 0 | 0.4 million so far |
| 410 | 48 | 3.67 million | 2,000 | 1.3 million so far |
| 436 | 32 | 2.46 million | 4.1 million | **4 million a second** |
| 513 | 32 | 2.33 million | 5.2 million | 5 million a second |
| 706 | 32 | 0.79 million | 2.6 million | 2 million a second |
| 797 | 32 | 1.13 million | 12,000 | Almost none |

**The fleet carried the crowd until the site was lost, and then admitted almost nobody for six minutes.** It recovered by itself, once enough consoles had finished. Those that had come after the loss then had too little of the 20 minutes left.

| Measure | Result | Goal |
|---|---|---|
| Complete, revoked, unfinished | 4,828,290, 1,095, **170,615** | None unfinished |
| Wrong bytes, reused nonces in 2.3 billion packets, packets opened after a lockout | 0 | 0 |
| Longest lockout | 25.3 s | 30 |
| Longest silence | **59 s.** About 6,600 passed 10 s, all on seven hosts and 6,391 on one | 10 |
| No key at a switch | **477** | 0 |
| Lost their channel, and a channel's longest gap | **9.8%, 24 s** | 0.1%, 1 s |
| To first data, if it came before 280 s: median, p99, worst | 0.4, 0.8, **4.7 s** | 3 |
| The same from 280 to 415 s | 0.5, 1.7, **18 s** | 3 |
| The same after that | **310, 356, 403 s** | 3 |
| Longest wait of a light member that lost its edge: median, p99 | **6.6, 82 s** | 3 |
| The same for a summary console | **9.4, 97 s** | 3 |
| Median stretch of whole and of summary consoles | 1.43, 1.42 | |
| Twins' median gap | **0.15** | 0.03 |

Even the summary consoles that finished before the loss missed their bound of about 1.22. Their crowds' p99s were 1.30 to 1.42 when wired and 1.40 to 1.48 on Wi-Fi, though that sample favours the fast. This was not traced.

`tidecast report` read 413,545 downloads of one title from the 32 edges in 12 s. It named the 16 dead edges, and gave "nothing has come from the provider" as the main cause of the slow ones.

### Why it collapsed

This is read from the code and the counts, as no run counted datagrams by kind. A console that has lost its edge goes round the whole fleet in about 4 s, both with probes and with its pass. With 48 edges that is a try every 80 ms, and a full shard's queue is 150 ms long.
So it asks again before it can be answered, each time at another edge, which then keeps an account of it and of its link. That fits the three or four holders that were counted for each of 1.2 million orphans, and the 170,000 datagrams that each edge dropped in a second.

**An edge's share of that storm therefore goes with the whole crowd, however many edges there are.** An eighth with an eighth of the edges has an eighth of it on each, so none of them could show it. A share should keep the number of edges that consoles know.

Shards ran on only 2.1 cores in the storm, and the thread of links on 0.8, while hosts were 23% idle.

### What was the lab's doing

- The storm came first. In its first 6 s no switch was over 85% busy, and the crowds' hosts were half idle.
- One edge's switch was then 90% busy for nearly five minutes, and fell 19.5 s behind. Every summary and light console waits for the latest host's tallies. We suspect that for the 514,000 longest waits that began at 520 to 540 s.
- The fabric lost 79 million packets, beside the 1,219 million that edges dropped.
- All 477 without a key were light consoles on two hosts that lost 30 to 35% of their time. Each had asked for its turn at least 0.2 s before the switch, and acted in the first that it got.
- We did not find why one host had nearly all the long silences. It lost only 13% of its time.
- The stretch of summary consoles on relays [means nothing](bugs/bug-2000-summaries-unicast-outran-its-line.md).

## What the nine edges had left open

| Question | Answer |
|---|---|
| Why did summary consoles wait where light ones did not? | Most were at their end, with the rest left to unicast from an edge that was connected but swamped. A light console has no such end. Others could not join again at such an edge. Both were the product's doing, and 850357f0 changed them |
| Were the four without a key on stalled hosts? | Those records are gone. A row now has its host, and when the console last ran, was due and ran next. Every case that we have looked at since was on a starved or overloaded host |
| Was a read-back counted as a wait for a block? | Yes. A wait now ends with the last block, and silence is counted as before |
| Can the lab take less of a sender's host? | Hardly. For 9 Gbit/s the checker took 1.4 cores and the switch 0.7, beside the edge's own 1.9. The checker now has a lower priority than shards and runs no idle forger. It took three quarters as much as the sending both with that forger and without. We kept the check of every packet |
| Why is a full host a fifth idle? | We guessed that Linux keeps shards off the cores of the fabric's high-priority threads. With those at normal priority for 40 s, a host was still 17% idle while 2.6 shards waited. So that was wrong |

A run that was cut short also charged each light console the time since its last turn as a silence, of up to 10.5 s. The twelve longest silences of the second eighth were of that kind, and it missed no other promise. Such consoles now catch up at the end.
