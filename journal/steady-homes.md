# Why the tests of real homes failed by chance

## The problem

Five tests of the commands failed on a busy machine. We ran three sets of them at once on three cores, beside a compiler, and kept every console's log.
Of 18 runs of `real_homes`' three tests, 8 failed. With one console started 0.1 to 0.7 s late, the two tests of a shared router failed 6 of 6.
Four causes were in the product, and one in the tests.

## A console that stayed on its first step

Two downloads never ended in their 90 s. Each held one layer of 3 Mbit/s, while its rate control believed that it held 199.

A skip notice excuses the silence that has just ended. Before a download's first packet, that silence began at the clock's origin. A notice within 10 ms of that packet therefore took hours off the route's clock,
which then never came to a second after its first reading. A pause now begins no earlier than its layer's first packet. Any edge that is late as it starts a layer could have caused this.

## Two consoles behind one router

The later console took the earlier for a rival, and they settled on different layers. [Two attempts](wrong-routes.md#two-consoles-behind-one-router) had let it climb within the other's layers for 3 s, and both drifted apart afterwards.

| Option | Verdict |
|---|---|
| The repeater sends every tunnel all the home's flows | Not built. Rate control would not know what loads its line |
| Follow for some seconds | Failed 1 of 10 and 8 of 14 |
| **Follow for good, with two ways out** | Chosen |

The router's repeater tells each tunnel the groups of the *earlier* ones, so no two consoles follow each other. The follower holds just those layers, and makes no judgement of congestion.

- **A slow leader.** The follower probes from the leader's layers after 2.8 s, unless it has seen the leader fill the line, and then after 30 s and ever more rarely. It follows again if the leader has three quarters of what it found.
  A first version probed after 1 s, and its probe fell in the leader's first drain. The price is up to 2.8 s at a capped leader's rate.
  An independent test then capped the leader in mid-download, and the follower took 59 s for 35. It now also probes 2.8 s after the leader gives up a quarter of its rate on a calm line.
- **A leader that swaps all its layers** holds none while its leaves act, and so loses its place. Its follower then probed, the two overfilled the line, and both fell to a sixth of it for 7 s.
  The repeater now tells a tunnel that has just emptied what the others hold, so the two change roles at once.
- **A capped follower** takes those of the leader's layers that fit, if they come to nine tenths of its cap. Without that condition it took 1.65 times its time.
- **A slow follower.** It stops following once it has lost a tenth of its packets in each of six seconds, which outlasts any overload of the leader's.

| Copies sent for each packet on the line | Start 0.1 s apart | 0.3 s | 0.7 s |
|---|---|---|---|
| Before, two runs each | 1.17, 1.33 | 1.24, 1.38 | 1.18, 1.35 |
| After, four runs each, at a load average of 200 | 1.97 to 2.00 | 1.95 to 1.98 | 1.73 to 1.88 |

Consoles on native multicast have nobody to tell them, and are as before.

## A router's leaves are not the line's

A probe shows that a repeater obeys a leave at once. But a router's repeater must then leave upstream, which takes 2 s on this line. The console believed in fast leaves, judged its first drain just as the queue began to fall,
and cut to 11 Mbit/s of 16. That is under what any line carries, so it then took 3.5 MB of 20 by unicast. Such a probe now shows nothing of leaves. Of 70 downloads since, one took any unicast.

## One cut made a route poor

With some fifty tests at once on three cores, `native_multicast_that_works_is_kept` failed once in four runs. A stall had cost the console a cut from 14 to 10 Mbit/s, just under what counts as poor.
It tried the provider's repeater 3 s later, a second before its own next probe. A route that has lately been good, and still brings half of the poor rate, now has 10 s to recover.

## Three homes cut a backbone

We guessed that `lines_that_slow_and_recover_stay_on_multicast` failed from load alone. The same homes in the simulation carried over its 1.3 copies on about two seeds in three, and up to 1.57.
Those figures include up to 0.1 that a line carried after its own console had finished, so they overstate it a little.

The three lines slow at the same moment, so the edge took them for a full link, and cut a backbone of 10 Gbit/s to 8 Mbit/s. Each trial of that link then overfilled a line for the 2 s of a leave, at 0.07 of the title each.
A link that carries under 1% of its rate now needs six witnesses. Closing so little could not relieve it of its neighbours, and a few consoles relieve a collapsed link by themselves.
On 24 seeds the lines then carried 1.216 to 1.242 copies, and 1.140 to 1.163 with no dip.

## The bounds that moved

With all of that mended, at a load average of 100 to 200, the real lines still carried 1.17 to 1.36 copies with no dip and 1.31 to 1.51 with one. The edge could not send its layers on time, so first climbs went up to 194 Mbit/s on a line of 24.
What a line carries in vain is line time, and measures the machine as much as the product. So the bounds of 1.25 and 1.3 are also the simulation's, on six seeds each.
For a while the tests on the kernel allowed two copies. That would have passed the backbone's cut, so the old bounds are back.

Every test on a bridge has a high priority, so only the others of that kind can starve it. The tests of real homes now wait until none of those is running.

| Beside them, on four cores | Copies that a line carried |
|---|---|
| Up to 24 tests of their priority, six runs | 1.22 to 1.54 |
| Only each other, and other work at the usual priority, five runs | 1.12 to 1.15, and 1.18 to 1.22 with a dip |

## Two tests of relays

With 48 tests of high priority on four cores, every one of eight runs had a failure. Some only showed that load, such as an edge of the usual priority that did not start in 90 s. Two failures had causes of their own.

| Test | Cause | Now |
|---|---|---|
| A relay resumes its fill: 5 of 8 | The bridge forwarded the channel for 2 s after the relay was killed, and the test counted that as taken | The port obeys leaves at once. 6 of 6 passed beside 23 other tests |
| A relay takes each block once: 6 of 24, twelve at a time | In three, a decode took 2 s, in which the relay fetched what its consoles waited for. In three, consoles left a relay that had become slow | It runs with the tests of real homes. Its bounds are the same |

In the slow runs, the relay got only about 10 Mbit/s of blocks from its edge. We guessed at unicast's window, and then at a busy disk. But at the lowest priority, where an edge's shards can't give way to its other threads, none of 30 runs was slow.
So the likeliest cause is a starved shard. That was not shown.
