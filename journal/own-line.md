# A console on its own line

## The problem

With real processes, 0.4 had a stretch of 1.52 on a line that changes every 5 s, where curl had 1.07. Beside a video it had 2.15 against 1.58, and its probes gave a game 340 ms of lag.
Traces showed three causes.

- **It saw an overload late.** A step was judged on five samples, or 200 ms, by when a doubling had queued as much again.
- **It could see a recovery only by probing.** A gateway is to get under one join or leave a second, and fitting each new rate used most of those, so probes came 8 s apart.
- **It never learnt that its leaves were fast** if anything else was on the line. A drain of 3% then looked like a slow leave or a full link.

## What was built

| Part | Idea |
|---|---|
| The backlog | A straight line through the arrivals of packets that all met a queue gives the line's rate in 40 to 80 ms. |
| Retreat | The first cut is deep and short, so it times a leave whatever else is on the line. |
| Follow | A queue of 10 to 30 ms on a line that has slowed is a sensor that costs one change every second or two. It vanishes within 80 ms of a recovery. |
| Lull | The console takes the whole line whenever the other download's queue has been gone for 120 ms. |
| Steady flows | A full queue passes the same share of every flow, so an overload counts part of a cloud game as the console's. Two overloads give that part. |
