# A relay that serves as it fills

## The problem

A relay served a title only once it had all of it. That takes as long as the fastest home's whole download, so after a release with no notice, homes without multicast spent that time at the edges.
In `cold-relays` they had a p99 stretch of 2.0, and edges sent 5.7% of all bytes.

The first idea was to let consoles take whatever blocks a relay has. But it has none. A channel takes the generations in turn, so all of them become decodable in the fill's last moments.
Something has to bring plain blocks from the first second, at the fastest home's rate.

## Options

Only the chosen one was built. The others' figures are arithmetic.

| Option | Verdict |
|---|---|
| The relay lists what it has, and consoles order only that | It has nothing for the whole fill, or for a fifth of it with five parts. Consoles that are already shipped, and nginx, could not use the list |
| The relay passes coded rows on | That is a repeater, which exists. It gives a latecomer nothing from the disk |
| The relay fills by unicast alone, in order | A whole copy from the edges for each relay. Nine relays make that 6.3% |
| A second download beside the fill, for wanted blocks | The fill would not know of those blocks, so each would cross the link twice |
| **The fill fetches what consoles have ordered, on top of its channel** | Chosen. Each such block stands in for coded rows, so the fill ends in half the time, with half a copy by unicast |

Consoles order blocks in the object's order, so those of one relay share them. Nothing changes in the console's protocol.

## Details that matter

- **Orders, and not guesses.** Over QUIC a relay knows about a second of each console's orders, and fetches just those. Over HTTPS it sees one request at a time, so it reads ahead by 32 like it.
- **One relay of a link at a time.** With three relays on a link, each would take its own half copy, which is 3.2%. So an edge names filling relays in one order for all of a title's consoles, and goes on to the next when one is busy.
- **Blocks race decodes.** A console does not fetch a block whose generation waits to be decoded. For 48 GB that wait is many seconds, and spans are dealt over all generations, so every console at the front would have left. A relay's fill goes on fetching them.
- **The lab hid a part of this.** A real relay already filled four titles at once, but a simulated line takes one socket, so the lab's filled one. Each relay now has a line for each download.

## Measured

One region of the scenario, with its three relays, its 35 homes without multicast, and 20 of the 65 others, on three cores of a busy machine. With fewer homes on channels, the edges' share is 1.8 times what the whole has.
Relays' keys are drawn afresh for each run, and decide whether the one that dies had the crowd.

| Build | Homes without multicast: median | Worst | From edges |
|---|---|---|---|
| Before | 1.338 | 1.932 | 19.1% |
| Titles side by side | 1.304 | 1.813 | 10.4% |
| Also served as they fill, two runs | 1.076, 1.071 | 1.227, 1.120 | 2.1%, 2.3% |
| Also moved off a busy relay sooner | 1.077 | 1.121 | 2.7% |
| The same, on a seed that was not tuned to | 1.092 | 1.189 | 2.7% |
| With all the later changes below, on the first seed | 1.098 | 1.275 | 2.6% |

The second row was an accident: the relay forgot to report what it was filling. In the later rows the relays took in 1.07 to 1.08 times their titles, headers included, so a block does cross the link once.

**A crowd that comes at once** is all sent to one relay before that can say that it is busy. A console was ranked afresh in one renewal of eight. For a busy relay that is now one of two. The table shows no gain from it,
but with 30 homes of 14 to 25 Mbit/s that came within a second, the worst stretch fell from 1.327 to 1.229. The edges' share rose from 2.4 to 3.5%, since a second relay began to take blocks sooner. Each was one run, and stretch decided.

**On the kernel, over HTTPS,** two homes of 380 and 200 Mbit/s began 600 MB one second after their relay did. Edges sent 0.56 copies, against 1.45. The stretches were 1.17 and 1.11, against 1.21 and 1.18. That was one run each.

**With faults during the fill,** two edges died, two partial copies rotted, a relay restarted and three homes were revoked. No promise broke, the worst stretch was 1.24, and edges sent 8.6%.

## When an edge dies

Homes that keep pace with a fill have no slack, and leave a relay after 1.1 s of silence. But a download whose channel still delivers is in no hurry to find another edge, and says nothing until its next report.
A relay whose consoles are waiting now pings its edge after 0.1 s of silence, and looks for another 0.35 s later. Relays are few, so that is no crowd. There were three runs of each build, with three homes:

| Build | Seconds until the relay had another edge | Homes that left the relay | Copies from edges |
|---|---|---|---|
| Before | 8.4, 7.7, 6.2 | 8 of 9 | 1.28, 0.97, 0.72 |
| After | 1.0, 1.0, 1.0 | 1 of 9 | 0.48, 0.60, 0.48 |

The one that still left showed an older bug. A console excuses its edge's silence while a block is arriving, since on a slow line the answer queues behind that. A relay's blocks counted too, so a console on HTTPS did not miss
its edge until its ticket ran out. They now excuse 2 s at most. Of four homes whose edge died, all had left their relay within 20 s before. Afterwards all four had another edge within 5.5 s, and none left.
`tests/known-issues/clients/dead-edge-goes-unnoticed-at-a-relay.py` tests both.

## A relay that comes back empty

`relays_serve_homes_without_multicast_through_their_faults` began to fail on a busy machine, with up to 23% of bytes from edges. The first guess was the new rule for very slow lines, and narrowing that changed nothing.
The consoles' logs showed the cause. Homes whose relay paused went to the next on a list that was seconds old. That relay had since lost its disk. It used to refuse them, and now took them and was too slow, probably because they
were at different places in the title. After two failures in a row, a console goes to its edge for 5 s, though a third relay had the whole title.

| Change | From edges, four runs at a time on three cores |
|---|---|
| None | 0.1 to 9.6%, in 4 runs |
| An edge moves a console off a filling relay as soon as an equal has the title and room | 1.8 to 23%, in 12 |
| **Also, a console that leaves a relay asks its edge for a fresh list** | 0.09%, in each of 12 |

The console dials from the old list meanwhile, so the question costs it no time.

## Which titles

A relay kept the newest titles that fit, so an old hit could be left to the edges beside a new title that nobody wanted. These options were settled by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who counts demand? | The edges, which already add up each title's consoles on each link. Each lease has the counts | The relay's own requests say nothing of titles that it lacks |
| Which consoles count? | Those that take a title by unicast | With all of them, relays' own fills would count, and titles that multicast serves well |
| What about idle titles? | The one needed least recently goes first. Publication and a coming release count as need | Fading counts need a half-life, a guess for each new title, and a file to outlive a restart |
| What stops two titles from displacing each other? | One that is held counts double, and one console displaces nothing | |

## Not done

- **Edges that are short of unicast.** A relay's fetches get one console's share, though they serve thousands. 2,000 cold relays would ask for 2 Tbit/s. Nothing has been measured there. Giving relays a larger share would change promise 5.
- **Parts.** A relay that took a large title part by part would have a fifth of it decoded after a fifth of the time. If it told consoles which generations those are, edges would send about a tenth of a copy, and not a half.
  It could also join several parts at once, as its port has the room.
- **One rate for all places.** An edge sends a relay no more than the fastest line's rate, so consoles at different places in a title share that.
- Racing decodes has no measurement of its own, since no title here took long to decode.
