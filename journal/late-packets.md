# Keeping the packets that a fair queue delays

## The problem

A console drops a packet that arrives after [its key is public](authenticating-packets.md), since any member could have made it. It judged that against one delay for all of its layers.
A fair queue gives each layer a queue of its own, so the largest can wait for a second while the others pass at once. The console threw those packets away, and went on taking the layer.
Wi-Fi that holds multicast for a beacon, and groups that take different paths, did the same.

There were two faults. The second showed only once the first was mended: rate control reads the quickest packet of each sample, so it did not see the queue either.
Its probes rose to eight times the line before loss stopped them, and it then took the line for a capped one.

## Which packets pass

| Option | Verdict |
|---|---|
| Disclose keys later | Not built. A fair queue can hold over a second, for which every gigabit console would keep 125 MB more, and every download would end that much later |
| Keep a delay for each layer | Not built. A slow layer has a few packets a second, so a forger could set its delay |
| Let a late packet pass if its layer goes on in order | Chosen |

A queue keeps a flow's packets in order. A forger can't, because the edge's own packets come too: each forgery either follows packets that were due long after it, or has a twin with other bytes.
So a late packet is held until its layer has gone on for an interval and four more packets. Any sign of a forger brings the old rule back for 15 s, and for twice as long each time.

The first version let a burst of forgeries pass just after a join, when no true packet had come to contradict them. A layer must now have been heard for 0.6 s.

**What is weaker.** A forger who can also stop every true packet of one layer now passes, where before it had to stop those of all layers. It is then on the path, and could drop everything anyway.
A forgery that passes spoils a generation, and never reaches the application. A home that has both a fair queue and a forger is as slow as it was.

## What rate control sees

Each packet now counts as late as the largest layer's latest one, less any difference between the two layers' least delays, which is the path's. Differences under 10 ms are ignored, so a plain queue reads as before.

## Measured

These are rows of [the table](../docs/internals/table.md), with four seeds each. A cell has the median and the worst stretch, and then the share that came by unicast.

| Row | Before | With order | And the largest layer's queue |
|---|---|---|---|
| `fq` | 2.29, 7.03; 2.5% | 1.10, 1.16; 1.6% | 1.09, 1.10; 0.07% |
| `fq-codel` | 1.29, 1.64 | 1.11, 1.35; 1.6% | 1.09, 1.10; 0.05% |
| `fq-codel-slow-leave` | 1.33, 2.35 | 1.15, 2.36; 0.2% | 1.11, 1.61; 0.1% |
| `fq-codel-cubic`, where half of the line gives 2.12 | 2.23, 2.87; 14% | 1.72, 2.01; 10% | 1.78, 2.12; 0.06% |
| `uneven-paths` | 1.63, 2.56 | 1.25, 1.48 | 1.25, 1.48 |

On the kernel, a model of fq_codel between two TAP devices carried 150 MiB at 50 Mbit/s. These are the titles that the line carried, in three runs each.

| Line | Before | With order | And the largest layer's queue |
|---|---|---|---|
| Fast leaves | 1.57 to 1.60 | 1.14 to 1.15 | 1.11 to 1.12 |
| Leaves of 2 s | Not run | 1.21 | 1.13 to 1.16 |

With fast leaves the stretch fell from 1.60 to 1.65, to 1.16 to 1.17. The second change also cut what the line dropped from 0.21 to 0.37 titles, to 0.01.

## What is left

- **With slow leaves,** a layer that was left has up to 1.2 s in its own queue after the leave acts. A drain does not wait for that, and cuts a second time. That is the 1.61 above.
- **On uneven paths,** a set of layers that all take the longer path looks like a queue. The monitor would need a least delay for each layer that outlasts a leave.
- **In a trickle of multicast, a flood can still get a forgery through.** I guessed that runs of four packets often hold none of the edge's. With runs of 32, 2 of 268 seeds of 31 such homes still failed, so that was taken out. A search of seeds showed it until dfac8319, when none of 1,468 did, though nothing that judges packets had changed. A direct test shows it now: with one of the edge's packets each 900 ms, 1,105 of 1,500 forgeries pass, and with one each 300 ms none does.
- **Each layer gets a flow's share** of a fair queue, so another download keeps only 35% of the line in the worst seed.
