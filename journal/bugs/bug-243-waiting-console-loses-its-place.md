# Bug 243: a console that had waited for a release lost its place

**Found by** comparing the documents with promise 5.

**How it showed.** 20,000 stand-ins waited at a shard that had a tenth of a core. It refused 17,824 of them 8 s after the release, and they came back as newcomers, 49,280 times in vain.

**Cause.** A waiting console asks for nothing, and the refusal was the only way that it heard anything within 10 s.

**Fix.** It keeps its place, and is told to hold off every 7.5 s. Between holds it asks other edges. It gets its offer once the shard has room, at the pace at which newcomers are let in. If the release was brought forward, it is told so first.

**Wrong guesses.** One late offer in each tick took minutes over a crowd. The first version did not tell of an earlier release, and real consoles went on saying that the title was not released.

**Cost.** After the overload, all had joined within about 40 s, where they had taken 30 s. That is one run each. A held console costs the edge a packet each way every 7.5 s.

**What stays.** An edge that is out of CPU refuses newcomers, and never a join. A member costs it about 20 us a second, and the same console on unicast over a hundred times that, so refusing joins first would bring on the
collapse of bug 87. That is a known issue, as promise 5 names the other order.

**Tests.** `a_waiting_console_is_told_within_10_s_of_the_release_and_keeps_its_place_until_there_is_time`, which fails without the fix. It replaces a test that demanded the refusal, and keeps that one's times.

## The order of promise 5 was tried

In a trial build, a strained shard refused joins, and only a swamped one refused newcomers. A stand-in whose join was refused ordered six blocks, and asked again every 5 s. 20,000 came to a shard with a tenth of a core.

| After 60 s | Members | Calls to hold off | Blocks for each of the 20,000 |
|---|---|---|---|
| Newcomers are refused first | 2,503 | 1,728 | 2.7 kbit/s |
| Joins are refused first | 273 | 9,282 | 1.2 kbit/s |

That is one run each. The trial's shard stayed strained, so no join was granted after the first seconds, and unicast brought less too. It was not kept, and the known issue stays.
