# The journal

Each entry records one design decision: the problem, the options with their measurements, and why one won. Figures are those of the
commit that the entry names, and names in the code may have changed since. The [manual](../docs/README.md) describes the product as
it is. Commit 400fe04 is version 0.1.0. The carousel is whole for the last time in 409932c, and 02b85f4 is its last release.

## Packets and proofs

| Entry | Question |
|---|---|
| [Pure-function packets](pure-function-packets.md) | How can any edge send a channel without reusing a nonce? |
| [Authenticating packets](authenticating-packets.md) | How does a console tell an edge's packets from a forger's? |
| [Block size](block-size.md) | How large should the unit of proof and parity be? |
| [Packet size](packet-size.md) | Which MTU and which groups does a title get? |
| [Two families](two-families.md) | How does one fleet serve IPv4 and IPv6? |
| [Erasure code](erasure-code.md) | Which code makes parity? |
| [Tagged messages](tagged-messages.md) | How can messages gain fields without an upgrade of everything at once? |

## Channels and loss

| Entry | Question |
|---|---|
| [Channel plan](channel-plan.md) | How is a title cut into segments and rates? |
| [Constant-rate channels](constant-rate-channels.md) | Why do parity and repair slow a channel's loop instead of raising its rate? |
| [Parity](parity.md), [Channel repair](channel-repair.md) | How much of a channel may go to mending its members' losses? |
| [Companion channels](companion-channels.md) | How do lossy lines get more parity without slowing clean ones? |
| [Layers](layers.md) | Which rates do a title's layers have, and how are they sent? |
| [Senders of a title](senders-of-a-title.md) | Which edge sends a channel, and how do members find it? |
| [Sender fitness](sender-fitness.md) | When should a live edge give up its channels? |

## A console and its line

| Entry | Question |
|---|---|
| [Rate control](rate-control.md) | How does a console measure its line, and notice that it takes too much? |
| [Sharing a line](sharing-a-line.md) | How does it share the line with another download? |
| [Slow leaves](slow-leaves.md) | What does it do when a leave takes 2 s? |
| [Console planner](console-planner.md) | Which channels does it join, and when? |
| [Last blocks](last-blocks.md), [Small gaps](small-gaps.md) | When is unicast worth more than waiting for a channel? |
| [Unicast congestion control](unicast-congestion-control.md) | Which controller runs on its QUIC connection? |
| [File sink](file-sink.md) | How does a download resume safely? |
| [Scratch space](scratch-space.md) | Where do coded rows wait, and what does their decode cost? |
| [Slow sinks](slow-sinks.md) | How long should a slow disk hold a download back? |
| [Decode speed](decode-speed.md) | How short can the wait after the last packet be, and is the file read back? |
| [Hotfixes](hotfixes.md) | How do an old version's blocks and rows count towards a new one? |
| [Ranges and pace](gateway-ranges.md) | When does the gateway use channels, and how does it see a client's pause or limit? |
| [Several titles](several-titles.md) | How do a console's own downloads share its line? |
| [HTTP gateway](http-gateway.md) | How is a file served in order, when its blocks come in any order? |
| [C library](c-library.md) | What shape does it have, and why did it crash under Valgrind? |
| [Console CPU](console-cpu.md) | Where does a console's CPU time go? |

## Shared links

| Entry | Question |
|---|---|
| [Dividing links](dividing-links.md), [Jammed links](jammed-links.md) | How is a link shared with no estimate of it, and what happens when it collapses? |
| [Link allocation](link-allocation.md) | How is each link shared among titles and unicast? |
| [Tiers](tiers.md) | Which channels does a narrow link open? |
| [Congested links](congested-links.md) | How does the fleet find that a link is slower than its map says? |
| [Catching up](catching-up.md) | When does a console below a narrow link fill its idle line by unicast? |
| [Many titles](many-titles.md) | What happens to titles with few consoles? Its first section was replaced by link allocation. |

## Relays

| Entry | Question |
|---|---|
| [Relays](relays.md) | Where do homes without multicast get their bytes, and how do the promises hold there? |
| [HTTPS](https.md) | How does a home without UDP download, and which transport should a relay use? |

## Overload and scale

| Entry | Question |
|---|---|
| [Retry budget](retry-budget.md) | How does an overload end when its cause does? |
| [Circuit breaker](circuit-breaker.md) | How does a whole crowd get off a link that collapses? |
| [Retry rules](retry-rules.md) | Which rules for retries and overload gain anything? |
| [Waiting](waiting.md) | What does a crowd cost before a release? |
| [Early keys](early-keys.md) | How does a member keep its keys when its edge dies? |
| [Planning](planning.md) | How does `tidecast plan` size a fleet, and how right is it? |
| [Answers on a bad line](answers-on-a-bad-line.md) | How does a console get an answer within 10 s under heavy loss? |
| [Fault seeds](fault-seeds.md) | What breaks promise 3 once in thousands of runs? |
| [Reports](reports.md) | How seldom can a console speak? |
| [Out of CPU](out-of-cpu.md) | How does an edge find its own limit? |
| [Hostile members](hostile-members.md) | What can one member cost the others? |
| [Edge CPU](edge-cpu.md) | Where does an edge's CPU time go? |
| [Handshake size](handshake-size.md), [Random seeding](random-seeding.md) | What makes a console's arrival cheap? |
| [Overload that lasts](overload-that-lasts.md) | Why did a release leave an edge overloaded for good? |
| [Scale](scale.md) | What did the largest runs find? |

## The fleet and its disks

| Entry | Question |
|---|---|
| [Fleet time](fleet-time.md) | How do edges switch keys together with no wall clock to trust? |
| [Fleet connections](fleet-connections.md) | How do the log and bulk transfers share a port? |
| [Log format](log-format.md) | How can the stored log gain fields? |
| [Old disks](old-disks.md) | How does an edge rejoin when its disk may be out of date? |
| [Restoring](restoring.md), [Holding](holding.md) | How does a restored fleet keep revoked consoles out? |
| [Old commands](old-commands.md) | How is a paused or cut-off edge kept from undoing or ignoring a change? |
| [Taking edges out](taking-edges-out.md) | When is it safe to stop an edge? |
| [Publishing](publishing.md) | How does a file get to every edge? |
| [Whole sources](whole-sources.md) | How does `publish` know that a URL or a pipe gave the right bytes? |
| [Proofs on disk](proofs-on-disk.md) | How are an object's proofs stored? |
| [Sick disks](sick-disks.md) | How does an edge judge its disk? |

## Trust

| Entry | Question |
|---|---|
| [Tokens](tokens.md) | What can a login service issue, and what does expiry end? |
| [Identities](identities.md) | When are two spellings the same console? |
| [Revocation list](revocation-list.md) | How does the catalogue hold a million revoked consoles? |
| [Certificates](certificates.md) | How are certificates renewed and revoked? |

## Structure and testing

| Entry | Question |
|---|---|
| [QUIC without a runtime](quic-without-a-runtime.md), [One client and one server](sans-io-client-and-server.md) | Why does the protocol do no I/O of its own? |
| [Simulation](simulation.md) | What did seeded faults find? |
| [Simulating layers](simulating-layers.md) | How are recovery, extreme values and forgeries tested, and what did that find? |
| [The real length](real-length.md) | How is a 48 GB download judged in seconds, and how did 0.2.0 fare? |
| [Old against new](old-against-new.md) | Does the fountain still win with real processes? |
| [Real lines](real-lines.md) | How was the fabric made to fail where the kernel does? |
| [Fabric's virtual time](fabric-virtual-time.md), [Fabric across hosts](fabric-across-hosts.md) | How does the simulated network stay accurate on busy machines, and on many? |
| [Lab consoles](lab-consoles.md), [Lab hosts](lab-hosts.md), [Packet checker](packet-checker.md), [The lab on coded channels](lab-on-coded-channels.md) | How does the lab run and check a large crowd? |
| [Audit](audit.md) | What did an independent checker find? |
| [Flaky tests](flaky-tests.md) | Why did tests fail by chance? |
| [Loosened tests](loosened-tests.md) | Which bounds were moved to land a change? |
| [Faults from outside](faults-from-outside.md) | What did ICMP, a new interface, a signal and a bad token break? |
| [Baseline](baseline.md) | Which early commit are timings compared with? |

## Designs that were replaced

| Entry | Replaced by |
|---|---|
| [Finding the line](finding-the-line.md) from pairs of packets | [Trains](trains.md) |
| [Judging loss](judging-loss.md) by a table of rules | [Trains](trains.md) |
| [Trains](trains.md) of unicast packets, to measure a line | [Rate control](rate-control.md) |
| The first [dialer](dialing.md) | [Retry budget](retry-budget.md) |
