# How thousands of lab consoles decode real bytes on one host

## The problem

On a carousel a lab console compared each block with the published object and kept nothing. On a fountain it must hold nearly the whole title as
coded rows before it can decode. `implosion` would need 168 GB of scratch space, and `full-size` 1.15 TB. And the lab's stretch is worth
nothing unless it includes a real decode.

## Scratch space

| Option | Disk on a host | Verdict |
|---|---|---|
| Each console has the library's own scratch file | The title, for each console | Does not fit |
| One store of rows, keyed by content | All that the channels sent during the run: by arithmetic, 62 GB or more for `full-size`, and growing with the run | Not built |
| A digest of each row, and the rows made again from one precoded copy | The copy, which edges share, and 16 bytes for each row of each console | Chosen |

A row that does not match its digest goes to the decoder with its bytes inverted, so the library meets what it would have met, and the row is counted in
`bad_rows`. The copy is checked against the published bytes before time 0, by making every source row from it.

In a release profile of `smoke`, making rows and their digests took 6.5% of a console's CPU. That stands in for reading them from a disk. The
decoding thread as a whole took 43%.

## Memory: what I missed

I reasoned that a decode is over in a tenth of a second, so few would overlap. That holds only while the host has CPU to spare. Once consoles finish faster
than it decodes, all of them slow down together, and each holds a generation. `implosion` was killed for memory on a machine of 32 GB.

Consoles now take one of four slots for each core before they decode. The decoder fills its memory before it asks for any row, so the slot is taken at its first
call to scratch space. These are single runs of 300 consoles that finish 16 MiB together, on four cores of a machine with a load average of 90 to 220:

| Build | Private memory of all processes at the peak | Stretch: median, p99 | Consoles' CPU, s a GB |
|---|---|---|---|
| 02b85f4, release | 622 MB | 1.12, 1.32 | 7.9 |
| Coded, dev profile, with no slots | 4,754 MB | 1.33, 1.41 | 12.6 |
| The same, with slots | 821 MB | 1.40, 1.61 | 12.1 |

The stretches show a starved host and not the product, and the load differed between the runs. But slots may well lengthen the tail on such a host, since a
console that finds them all taken waits for one particular slot. **A coded run needs more cores than a carousel's, and needs them at its end.** On a starved host the wait to
decode counts as silence: `failover` on those four cores broke promise 3 that way, with 18 s, and passes on an idle machine of eight.

## The packet checker

[The old checker](packet-checker.md) kept a digest of every packet, and saved memory because laps repeat. A fountain never repeats, so `full-size` would have taken
over 500 MB. It had also declined to recompute packets, so as not to trust the code that it checks. But a coded byte can be compared with nothing else.

So the checker now recomputes every byte, and the Python audit is what checks the format itself. A packet that is right is named by its key alone, so right packets are kept as runs of
numbers, and only a faulty one has a digest. Records hold all their runs. That removed the hosts' exchange at the end of a run, and the rule that a long overlap voids it.
`check_speed` gave 6.9 to 7.8 Gbit/s a core in the dev profile on a busy machine, where the old checker had 17 in a release build.

## The forger

The first forger moved each packet one number on, which gives it a false tag. That can't test the hard half of TESLA, so a packet that discloses a key is now moved back instead, and
tagged rightly under that key. Thirty consoles with 2 to 10% loss, spells and reordering, under 30% forgeries, accepted none.

## Stalled readers

Events reach an application on its sink's thread, so a stalled sink made keys look late. Joins and keys are now timed on the network's thread, and progress still on the
application's, since a stalled reader is not excused.

## Slow hosts

In the run of two million, seven starved machines delayed the multicast that they forwarded. A node now calls itself slow for 30 s once it reads a peer's frame 50 ms late,
and then forwards only to hosts that are no better. It goes by the last hop alone, or every host below a slow one would look slow too. It was tried once, with 24 hosts of 50 consoles on
one machine. Four shared a busy core, and their fabric nodes were stopped for 1.5 s in every 2. The report picked out the other 20 by their own counters. Their 1,000
consoles all completed, with p99 1.31 and no silence over 2.6 s, while 124 of the slow hosts' 200 did not. There was no run without the rule.

## A machine of `fleet-2m`

A 232nd of that scenario is 8,621 consoles, which is one machine's share. Each row is one run on 8 cores, with the 24 edges on the same machine.

| Build | Consoles' CPU, s | Median, p99 | Longest silence | Packets a second | Exit |
|---|---|---|---|---|---|
| 02b85f4 | 883 | 1.121, 1.198 | 6.2 s | 0.387 | 0 |
| cca81ca | 1,463 | 1.127, 1.166 | 11.6 s | 0.407 | 1 |
| With the changes below, as three hosts with their scratch folders in memory | 996 | 1.139, 1.179 | 5.2 s | 0.390 | 0 |

We blamed the decode for the CPU, but it was a fifth of the machine, and only while consoles finished. More went on waking. A console looked at its layers every 150 ms,
while its packets were handed over every 360. It now waits for the next batch. The changes were not measured one by one.

The silence was a wait to decode. Four slots for each core were too few on a busy host, since the scheduler gives each decode no more than it gives each of a thousand
consoles that are awake. Slots now go by memory. And a newcomer could take a slot ahead of those who waited for it, so a second lock now keeps them in line.

We weighed excusing that wait, as a pause is excused. It stays in a console's silence, since it stands for a host that is short of CPU, which nothing excuses. The lab names it.

| `unlock` on 8 cores | p99 | Longest silence |
|---|---|---|
| cca81ca | 1.367 | 27.1 s |
| Fewer wakes, and slots by memory | 1.259 | 18.4 s |
| Also waiting in line, and the decoder of fc827f5 | 1.284 | 18.1 s |

So the line gained nothing there: its 8,000 consoles start together, and the machine has no idle time for about 20 s as they finish. It needs more cores.

A console peaks at 15 MB for 10 MiB, so `fleet-200k`'s bound of 2 MiB is missed. Memory that the host's slots own and lend would meet it in name only, and was not built.

## A lab console's CPU

A profile of a tenth of `real-morning`, with titles of 40 MiB, on five cores of a busy machine:

| Part | CPU s/GB |
|---|---|
| Waking, once for each 32 kB that the fabric hands over | About 3, spread over every function, as each starts with cold caches |
| Opening packets and checking their tags | 1.3 |
| The library's decode | 1.2 |
| Making rows again, their digests, and comparing bytes | 0.9 |
| Clearing the decoder's memory | 0.3 to 2.0 |

The last is the virtual machine's doing. Its host takes back memory that has been free for 2 s. Huge pages then cost 4.6 s a GB, against 0.1 if they were just freed,
and small pages cost 0.75 either way. So it pays to keep decoding in the same memory.

Checking spans on the decoding thread, making rows in the decoder's buffers and writing digests once a second went in with [the library's changes](decode-speed.md), and were not
timed apart. Side by side, d1674e1 took 6.8 s a GB against 7.6. On an idle machine it gained 2 to 13% over six scenarios, partly from a cipher that was taken out again.
**A coded console stays well above the carousel's 4 to 5**, since it does the same receiving and then decodes.

Batches of 96 kB cut a console's CPU by 14 and 20% in two scenarios. They were not kept, since they delay what rate control sees: the worst stretch went from 1.26 to 1.33.

## Decodes go first

`release-morning` on a starved host had 45 s of silence. A decode got no more CPU than each of a thousand consoles that were awake, and kept its slot for a whole title.
But a console that is kept from its packets loses nothing, and takes a larger batch for less. So it is the one that should wait.

These are single runs of 2,500 of `implosion`'s consoles, with 16 MiB and no faults, on five cores that are too few for them:

| Design | Longest wait, s | Stretch: median, p99 | Exit |
|---|---|---|---|
| 23 slots a core, at the consoles' own priority | 18.3 | 1.30, 1.62 | 1 |
| Decodes 12 steps of niceness ahead | 10.9 | 1.18, 1.46 | 1 |
| A slot for each generation, with all slots together weighing as much as the crowd | 10.3 | 1.13, 1.31 | 1 |
| That, and giving a slot back without waiting for the console's main thread | 13.0 | 1.19, 1.43 | 1 |
| **The same with 4 slots a core** (a85f3eb) | 4.2, besides refusals at the start | 1.14, 1.32 | 0 |

We had thought that more slots meant shorter waits. With 116, the first decodes probably spent their time on 2 GB of fresh memory, and a queue built up behind them. With 20, no console waited
over 0.6 s for one. Going first takes `CAP_SYS_NICE`. Without it, slots go by memory as before, a generation at a time.

It does not make up for any lack of cores. Five eighths of each crowd on five cores of a busy machine, which is the density of the whole on eight, still exit 1.
`implosion` had 19.7 s of silence, with its fabric up to 3.3 s late, and `unlock`, released at 80 s, had 10.6 s. Each is one run of fe433b2.

On three machines, with 4,000 consoles on each of two, `unlock` exits 0 at 3ad5d88: p99 was 1.137, a waiting console sent 0.092 packets a second, and 99% had a block 2.1 s after the release.
