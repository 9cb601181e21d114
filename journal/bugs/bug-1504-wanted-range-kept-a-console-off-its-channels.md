# Bug 1504: a wanted range kept a console off its channels

**Found by** a study of launchers. Where other consoles' channels filled the edge's port, `get` took 3.8 s for 40 MB. With 4 MB wanted, the C library took 78 s, and curl through the gateway 16 s.

**Causes.** A console joined nothing until its first ranges had come, however slowly. And the edge said that it had unicast to spare though its port was full, which [bug 1502](bug-1502-relays-hiccup-stranded-its-homes.md) has mended. So the budget was an eighth of the title.

**Options.**

| Option | Verdict |
|---|---|
| Always join at once | It is simplest, but [a head start](../http-gateway.md#wanted-ranges-at-the-start) brought a first range in 4.0 s in place of 7 |
| A head start only while the edge has unicast to spare | That promises only the slowest line's rate. A gigabit line could still spend half an hour on 6 GB at 25 Mbit/s |
| Also a least pace, and a longest time | Chosen |

**Fix.** A head start ends for good when the edge has nothing to spare and names no relay, or when blocks have come at under half of the slowest line. It also ends after an eighth of the time that the fastest line needs for the title, or 2 s if that is more. The last bounds the loss on any line, whatever holds the blocks back.

**Cost.** A range that takes longer than that gets half of the line from then on, as the manual says. For 48 GB and lines of up to a gigabit, that is after 48 s.

**Test.** `a_range_that_is_wanted_from_the_start_keeps_a_console_off_its_channel_only_briefly` has a line of 4 Mbit/s.

| The edge's port | Joined in second, before | After | Whole title, before | After |
|---|---|---|---|---|
| 600 kbit/s | 34 | 1 | 86.5 s | 70.7 s |
| 1.5 Mbit/s | 14 | 7 | 64.3 s | 67.3 s |

The second is slower in all. The channel takes that whole port once it is joined, while the layers still leave room for the range.
