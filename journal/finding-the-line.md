# A console finds its line's rate from pairs of packets

Pairs have since been [replaced by trains](trains.md). This is the record of the first design.

## The problem

A console is never told its rate, and needs it to 1%. Probing by loss means overflowing the line, and on a carousel an
overflow damages every block in flight on every channel. A small object is over before a ramp would finish.

## What was built

Senders put every eighth packet right behind the one before, and an edge sends 3.6 kB of padding ahead of its offer. The
closest spacing of arrivals is the line's rate. Loss remains as the backstop, for households and capped Wi-Fi. A ramp by
loss alone was not built.

In a 350-console cut of release-morning, finding the rate costs 0.08% of a download, and the first estimate is within 0.001%
of the line (26,300,474 bit/s for a line of 26,300,524).

## What went wrong

| Guess | What happened | Fix |
|---|---|---|
| Ignoring the 3 closest gaps of 64 is enough against reordering | Two reordered packets make four false gaps. Wi-Fi consoles believed in a line 35% faster every few seconds, and each error cost two replans: up to 144 joins where 35 would do, and a worst stretch of 1.35 | Take the least of the last three measurements |
| That is enough, then | With 3% of packets reordered every measurement had false gaps: median stretch 1.62, worst 2.32 | Take the highest rate on which four gaps agree within 0.5%: 1.15 and 1.19, as with no reordering |
| A packet is seen when it arrives | The fabric, like a NIC, hands packets over in batches. The planner left a channel on time, and the console threw away its last packets, so the block had to come round again | Keep reading a left channel until a later packet has been seen, and hide such blocks from the planner |
| A failed join with fewer groups flowing than ever before means a slow leave | It was counted when the failure was noticed, 0.7 s late. Gateways with 8 groups were given a 2 s leave that they did not have: stretch 1.19 to 1.23 | Record the count when the join is made |

| Cut of release-morning | Median | Worst |
|---|---|---|
| First run, 638217e | 1.100 | 2.26 |
| With the first, third and fourth fixes, fed7236, and the planner's changes in between | 1.088 | 1.104 |

## What is not known

The fabric's lines are exact, and real ones are not. A token-bucket shaper lets pairs through at the wire's speed, and
Wi-Fi aggregates them. The estimate is then too high, up to the fastest line on sale, and loss has to correct it. That path
is tested only with the fabric's multicast cap and in unit tests.

## Lines shaped by a token bucket

The fabric's lines are wires, and a real provider often shapes a faster wire instead. Four `tidecast get` consoles fetched 25 s of
their line on kernel multicast, in network namespaces, behind `tc tbf`. One run each, on a busy machine, with fast leave:

| Line, bucket | Fastest line on sale | Stretch |
|---|---|---|
| 110 Mbit/s, 3 kB | 110 | 1.16 to 1.30 |
| 60 Mbit/s, 3 kB | 200 | 1.17 to 1.44 |
| 60 Mbit/s, 64 kB | 200 | 1.28 to 1.38 |

A bucket lets a pair through at the wire's speed, so the console takes its line for the fastest on sale and overfills it. With a small
bucket it then reads the true rate, and forgets it once the queue drains. With a large one it takes its own queue for other traffic,
and saws between 90 and 130% of the line. With the bridge's usual 2 s leaves, 15 s downloads reached 1.5 to 2.3. Nothing was changed.
The likely fix is to distrust pairs once two rises have been taken back, and to give the fabric a bucket to test it on.
