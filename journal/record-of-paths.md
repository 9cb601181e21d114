# One record of what each path brings

## The problem

A console seldom checked that its path behaved as it assumed. Copies counted as progress, the first address family was kept however slow it was, and a leave was believed to act. Its account of time divided by a line that unicast had never measured.

## What was built

The account counts new bytes, copies and losses apart. Routes are judged by the new bytes, and so are the *ways* to the edges, which are the two families, each by QUIC or by HTTPS.

| Fault | Change | Simulated mean stretch, before and after | Real programs, one run on a busy machine |
|---|---|---|---|
| Doubled multicast | Copies are a reason to try a repeater or unicast | 2.02, 1.30 | 1.43 and 1.51, where it had been 1.95 to 2.08 |
| An old querier | The system is asked each second. The console keeps its layers until a new join works | 2.37, 1.10 | 54 s, where the line needs 48 |
| A poor family | Under a third of the slowest line, each other way gets one trial | 26.3, 1.36 | 1.35, and 2.44 on a starved machine |
| Slow joins | Every wait allows for the median of the last three joins | 1.18 with 81% by unicast, and **1.28** with 11% | 1.18, with 5% by unicast |

Slow joins now cost the player more and the edges less. Each step of the first climb takes 3 s, which matters only in a download of a minute or two.

Unicast is no longer tried for Wi-Fi's sake where layers bring as much as the slowest line on sale. A basic rate above that is therefore never found.

A way is tried only while the edge says that it has unicast to spare and no link is full. So a crowd that is slow for the provider's reasons makes no handshakes.

## Homes behind a router's repeater

In `caches-at-nodes` these took 14 to 18% by unicast, and I expected wrong trials for Wi-Fi. Forty consoles' logs had none. At that scale the lowest layer sends a packet a second, and a probe needs four of them to see a leave act. Unicast filled the line meanwhile.

A probe now takes the lowest layers that send eight packets a second. In a cut of the scenario with 52 consoles and 12 MB, homes with multicast took 0.08% by unicast, where they had taken 38%. Both runs were short of CPU.

## The cause of a slow download

Each turn is charged to the likeliest cause at that moment. The one under which most of the line went unused is told to the application, once two spells of 5 s agree. With one spell, every slow start was called a slow line.

`time_s` now divides totals by the line at the end, which is at least the most that two seconds in a row have brought. No entry can be negative.

## Wrong guesses

| Guess | What happened |
|---|---|
| An old querier means that leaves are ignored | A router may understand both versions. So the console joins one more small layer, and goes on as before if that comes |
| The circuit breaker helps when leaves are ignored | It left layers that went on filling the line, and half of the title came by unicast. It now stands aside |
| The last join's delay is the gateway's | A group that was still coming needs none, and the next join was then given up after 0.6 s |
| After a lost trial of unicast the console can resume at its old rate | The trial had interrupted a search, and Cubic kept a tenth. It now climbs afresh |

## What is not known

One home on slow Wi-Fi crawled in `hard-morning`. A full link had put off its trial of unicast for as long as it lasted, which is the likeliest cause that I could read. A link that drops under 15% no longer does that to a starved home. The scenario was not run to confirm it.
