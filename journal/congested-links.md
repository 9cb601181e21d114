# Crowded links and bad paths

## The problem

The audit broke promise 3 with a backbone at 5% of its rate (`audit/scenarios/narrow.toml`) and with 33% loss on lines while
a sender died (`lossy.toml`). In the first, each console backed off alone, but the link still carried the union of their
channels, and they turned to a unicast budget that was sized from the configured rate. A merely halved link
(`scenarios/extra/halved-link.toml`) was slow for the same reason. [The network](../docs/network.md) has the result.

## Which signal

| Signal | Also shown by | Built |
|---|---|---|
| Loss that outlasts a back-off | Random loss, Wi-Fi's cap on multicast | No |
| Loss on channels and on unicast | Random loss, a cut | No |
| Loss with a long round trip | A household, a slow leave | No |
| The same, while the line has room | A slow leave on a lossy line, sometimes | Yes |

quinn gives a controller the round trip of the acknowledgement before, which is 2 s old on a quiet connection. So the
console times its own packets, and asks its edge to acknowledge at once.

## Steps

One run each, on a shared machine. Silences are the longest, in seconds, and a list is for several seeds. "Fifth" is
`halved-link` with a factor of 0.2. Only steps 5 (cce2126) and 6 (82b18c7) were committed.

| Step | narrow | lossy | halved p50, p99 | fifth p50, p99 |
|---|---|---|---|---|
| Before | 23.7 | 9.8 (audit: 14.1) | 2.48, 3.91 | 2.64, 3.76 |
| 1. Close tiers and shrink unicast; keep a silent connection while dialing | 22.2 | 9.5 | 1.65, 2.97 | 2.19, 4.09 |
| 2. Shed channels of the lowest tier too, and mute them | 10.7 | 13.9, 15.3, 8.1 | 1.80, 3.24 | 3.20, 5.82 |
| 3. Let a blocked window creep open; a deeper first cut | 12.4 | 8.5, 7.9 | | |
| 4. Three blocks on order at most while channels are shed | 14.5, 12.6 | 10.3 | 1.74, 2.69 | 2.17, 3.17 |
| 5. Don't leave an edge for a bad path's faults | 9.8, 12.3 | 18.2, 12.7 | 1.74, 2.89 | |
| 6. Hold unicast back until loss is explained; chase a late offer | 6.4, 6.4 | 6.2, 7.6, **11.4** | 1.66, 2.61 | 1.96, 2.71 |

From before to step 6, the silence went from 24.0 to 9.75 in `starved`, 31.4 to 5.7 in fifth, and 5.3 to 6.3 in `last-edge`.
`implosion` with 100 consoles went from p50 1.12 and p99 1.15 to 1.12 and 1.17. Other work landed between the builds.

## Wrong guesses

- **That closing tiers would do.** The lowest tier was 2.8 Mbit/s on a link of 2.25.
- **That shedding was free.** Consoles ordered whole cells by unicast, probably still waiting for them after the link
  recovered: bounding those orders took fifth from 3.20 back to 2.17.
- **That a smaller budget stops unicast.** The link lost 25 to 48% for 10 s after the first cut. In the 2 s before it, consoles
  had turned to unicast, and QUIC resends outside the budget. Asking for a trickle until a short round trip clears the
  link came with the largest gain in step 6: queue drops fell from 8,085 to 2,088.
- **That another edge helps.** In step 4 the worst silences were consoles that hung up, and then hung up again because the
  offer was stuck behind 3.6 kB of padding. In step 5 they waited on a new connection that had gone quiet. Now a
  returning console asks for no padding, and speaks every 0.3 s until it has its offer.
- **That a majority is proof.** With 4% loss and 2 s leaves on every line, 13 of 25 voted crowded, and the estimate was
  wrongly cut. The quorum became two thirds. At step 3, the worst polls of other crowds were 7 of 27 with 10% loss, 2 of 26 on
  capped Wi-Fi, and 10 of 24 when every line halved at once. A 500 ms cut and blocked multicast drew 3 of 26 at most.

## What still broke then

- `lossy` with seed 2: one console of 40 was silent for 11.4 s, until a handshake got through. `starved` passed once, by 0.25 s. On 365c1ff it broke promise 3 in both of two runs, at 17.0 and 11.3 s, and `lossy` at 10.5 s.
  The logs of the second show why. The edge did answer: a dozen `Busy` refusals reached the console in one instant, 11 s after the link
  shrank. So they had probably waited behind one lost packet of the ordered control stream. That was [only part of it](answers-on-a-bad-line.md).
- One estimate serves the whole fleet, so a slow link under a minority of consoles is not rationed. That was not run.
- A link whose buffer is under 15 ms shows no queue.
- While a link stays slow, the estimate overshoots about every 7 s, and loses about 10% for a second or two.

## Second round

`starved` kept its link saturated because most consoles had left their channels for unicast by then. They lost nothing on channels,
and `Crowded` went out only with loss, so they never voted. They now do, as does a console that hears no short round trip at all.

A trace of `halved-link` showed two more faults. The estimate was cut to 17 Mbit/s, tier 1 missed the budget by a little, and
tier 0 alone used 7 Mbit/s of a link of 20. And after each regrowth, 15 votes of 24 were no quorum, so the estimate went all the way
back before a deep cut. The link is now filled channel by channel, and a repeated cut takes a third of the votes.

One lab run each, on a shared machine:

| | Before (24b1e68) | 301813b |
|---|---|---|
| `starved`: longest silence; dropped at the link | 11.3 s; 10,543 | 7.1 s; 5,183 |
| `halved-link`: p50, p99 | 1.64, 2.85 | 1.50, 2.03 |
| `shallow-link`: p50, p99; dropped | 2.40, 3.32; 55,458 | 1.53, 2.06; 23,510 |
| `one-metro`, at a twentieth for 22 s: worst; longest silence | Not run | 2.10; 7.8 s |

Complaints and `Busy` moved into datagrams between those builds, so the shorter silence is not rationing's alone. A link that is as
slow from the start gives about 1.6 at worst, which is the best that `halved-link` could do on these plans.

A link under a minority is still not rationed. Consoles could agree without the fleet, by all keeping to the first channels in rank.
That was not built: a console that is on no channel learns nothing, so each would probe alone, and 80 of them would refill the link.
