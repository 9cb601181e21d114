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
Each row is one run.

| Build | Homes without multicast: median, worst | From edges |
|---|---|---|
| Before | 1.338, 1.932 | 19.1% |
| Titles side by side | 1.304, 1.813 | 10.4% |
| Also served as they fill | 1.076, 1.227 | 2.1% |

The second row was an accident: the relay forgot to report what it was filling.
