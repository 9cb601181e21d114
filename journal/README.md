# The journal

Each entry records one design decision: the problem, the options with their measurements, and why one won. Figures are those of the
commit that the entry names, and names in the code may have changed since. The [manual](../docs/README.md) describes the product as
it is. Commit 400fe04 is version 0.1.0. The carousel is whole for the last time in 409932c, and 02b85f4 is its last release.
Where an entry cites *the study*, it means a one-off trial of 0.6 that led to the change. Its scripts are not kept here, so the entry gives the figures that it uses.

## Packets and proofs

| Entry | Question |
|---|---|
| [Pure-function packets](pure-function-packets.md) | How can any edge send a channel without reusing a nonce? |
| [Authenticating packets](authenticating-packets.md) | How does a console tell an edge's packets from a forger's? |
| [Late packets](late-packets.md) | How does it tell a fair queue from a forger? |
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
| [Parts](parts.md) | How does decoding overlap receiving, without slowing neighbours? |
| [Sweeps](sweeps.md) | How does a slow disk write each byte once? |
| [The paces of sweeps](paces-of-sweeps.md) | How many sweeps does a title have, how fast, and when does a console board one? |
| [Disks against their targets](disk-tables.md) | Which targets for disks, CPU and memory hold, and what forbids the others? |
| [Senders of a title](senders-of-a-title.md) | Which edge sends a channel, and how do members find it? |
| [Whole titles](whole-titles.md) | How do large titles fit edges' memory, and why do channels no longer hop? |
| [Sender fitness](sender-fitness.md) | When should a live edge give up its channels? |

## Folders

| Entry | Question |
|---|---|
| [Builds and patches](builds-and-patches.md) | How does a player download only what changed? |
| [A build states its product](a-build-states-its-product.md) | How does a console know which game a folder holds? |
| [Unpacking as it arrives](unpacking-as-it-arrives.md) | How does a folder install as fast as one file? |
| [A mirror](a-mirror.md) | How does a player with no fleet install from any CDN, and keep that progress at a fleet? |
| [Providers and outages](providers-and-outages.md) | How does a launcher find its provider, and use a mirror in an outage without a flood? |
| [One transaction for a folder](one-transaction-for-a-folder.md) | How does an update lose no file of the player's? |
| [Updating in place](updating-in-place.md) | How does an update survive a power cut, with no room for a second copy? |
| [Branches, preloads and studios](branches-and-studios.md) | How little must the fleet learn, for a studio to run its own releases? |
| [Keeping studios apart](keeping-studios-apart.md) | How can studios neither overlap nor detect each other's files, after any restore, and keep their names? |

## A console and its line

| Entry | Question |
|---|---|
| [Rate control](rate-control.md) | How does a console measure its line, and notice that it takes too much? |
| [A remembered line](remembered-line.md) | What replaced the controller's twelve states, and what does a console keep between downloads? |
| [A record of paths](record-of-paths.md) | How does a console notice copies, ignored leaves, slow joins and a poor address family? |
| [Fading lines](fading-lines.md) | What rate does a console hold on Wi-Fi that changes every second? |
| [Unicast on access links](unicast-on-access-links.md) | Why were fast homes without multicast the slowest of a morning, and what is left? |
| [A console on its own line](own-line.md) | How does it follow a changing line, and spare a game and a video? |
| [Giving way](giving-way.md) | How does it tell a video from a slower line, and a fast leave from a stall? |
| [A fair start](fair-starts.md) | How does a quick first climb still find another download? |
| [Sharing a line](sharing-a-line.md) | How does it share the line with another download? |
| [Slow leaves](slow-leaves.md) | What does it do when a leave takes 2 s? |
| [Console planner](console-planner.md) | Which channels does it join, and when? |
| [Last blocks](last-blocks.md), [Small gaps](small-gaps.md) | When is unicast worth more than waiting for a channel? |
| [Outlines](outlines.md) | How does a console prove 48 GB with 63 kB from its edge? |
| [Unicast congestion control](unicast-congestion-control.md) | Which controller runs on its QUIC connection? |
| [Reordered unicast](reordered-unicast.md) | How does QUIC fill a path that reorders? |
| [File sink](file-sink.md) | How does a download resume safely? |
| [Scratch space](scratch-space.md) | Where do coded rows wait, and what does their decode cost? |
| [Slow sinks](slow-sinks.md) | How long should a slow disk hold a download back? |
| [Generations as long runs](long-runs.md) | Which bytes does a generation have, and how do two layouts of one object stay apart? |
| [Slow disks with long runs](slow-disks-with-long-runs.md) | Which paces suit a disk that no longer seeks, and what does it get on channel 0 alone? |
| [Boarding the right sweep](boarding-the-right-sweep.md) | Why did a real hard disk take far longer than a simulated one? |
| [The roofline of a console's CPU](cpu-roofline.md) | How little CPU time could a download take, and what was worth changing? |
| [Disks, libraries and the gateway, timed](timing-the-disks.md) | Which of the console's targets hold, and what limits the rest? |
| [What installs still miss](what-installs-still-miss.md) | For each missed target of disks, CPU and memory, what was tried, and what is the limit? |
| [Copying ahead](copying-ahead.md) | Why did an update leave its core idle for half of the time? |
| [Shared memory](shared-memory.md) | Where do a download's memory and CPU time go? |
| [Decode speed](decode-speed.md) | How short can the wait after the last packet be, and is the file read back? |
| [Read-back](read-back.md) | When are rows written, and how can the read-back overlap the download safely? |
| [Receive buffer](receive-buffer.md) | How does an ordinary user get full speed from a small socket buffer? |
| [The gateway's copy](gateway-copy.md) | What does its extra write cost, and why can't it go? |
| [Hotfixes](hotfixes.md) | How do an old version's blocks and rows count towards a new one? |
| [Ranges and pace](gateway-ranges.md) | When does the gateway use channels, and how does it see a client's pause or limit? |
| [Several titles](several-titles.md) | How do a console's own downloads share its line? |
| [Misses](gateway-misses.md) | What does a request get when its title has no room in the gateway's store? |
| [HTTP gateway](http-gateway.md) | How is a file served in order, when its blocks come in any order? |
| [C library](c-library.md) | What shape does it have, and why did it crash under Valgrind? |
| [Console CPU](console-cpu.md) | Where does a console's CPU time go? |
| [Kept pieces](kept-pieces.md) | How does a mod in a long pack survive, with no second copy of the pack? |
| [Quick updates](quick-updates.md) | How does an update read only what it changes, when sizes and times can lie? |
| [One figure, and a plan](one-figure-and-a-plan.md) | How does progress never fall while the work is still unknown, and what can a launcher ask first? |
| [Own files](own-files.md) | Whose progress goes when its disk is full? |
| [Live connections](live-connections.md) | On which connections must an edge answer, and what happens on the others? |

## Shared links

| Entry | Question |
|---|---|
| [Dividing links](dividing-links.md), [Jammed links](jammed-links.md) | How is a link shared with no estimate of it, and what happens when it collapses? |
| [Crowded links](crowded-links.md) | How do edges find what a link can carry now, and share that among titles? |
| [Common loss](common-loss.md) | How do edges know whose congestion it is, with no votes or trials? |
| [Dividing many links](dividing-many-links.md) | How does an edge divide its share of 100,000 links, and who comes before parts? |
| [The slowest on a link](slowest-on-links.md) | Where do they lose their time? |
| [Mending crowded links](mending-crowded-links.md) | Which mends shorten their tail? |
| [Link allocation](link-allocation.md) | How is each link shared among titles and unicast? |
| [Tiers](tiers.md) | Which channels does a narrow link open? |
| [Congested links](congested-links.md) | How does the fleet find that a link is slower than its map says? |
| [A collapse in the simulation](collapse-in-the-simulation.md) | Why did consoles stay slow after their link had healed? |
| [Catching up](catching-up.md) | When does a console below a narrow link fill its idle line by unicast? |
| [Many titles](many-titles.md) | What happens to titles with few consoles? Its first section was replaced by link allocation. |

## Relays

| Entry | Question |
|---|---|
| [Relays](relays.md) | Where do homes without multicast get their bytes, and how do the promises hold there? |
| [Cold relays](cold-relays.md) | How does a relay serve a title that it is still fetching, and which titles does it keep? |
| [The repeater](repeater.md) | How can one small program copy multicast for a home, and for 10,000? |
| [Routes](repeater-routes.md) | How does a console choose between multicast and repeaters? |
| [Leaving multicast](leaving-multicast.md) | How does a console tell Wi-Fi that is bad at multicast from a busy line? |
| [Steady homes](steady-homes.md) | Why did the tests of real homes fail by chance, and how do two consoles of a home share a title? |
| [Wrong routes](wrong-routes.md) | Why did consoles on a busy machine leave routes that worked? |
| [Stopped consoles](stopped-consoles.md) | Who leaves the groups of a console that can't? |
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
| [Key passes](key-passes.md) | How does a member get keys while no edge can take it? |
| [Downloads with no place](downloads-with-no-place.md) | How does a running download outlast its edge in a full fleet? |
| [Sealing keys](sealing-keys.md) | Under which key are passes sealed, and what ends it? |
| [Keeping places](keeping-places.md) | What does an edge do with its consoles while it has no majority, and who gets a free place? |
| [Key slots](key-slots.md) | How does a crowd's cost become even, and small? |
| [Admission](admission.md) | How fast can an edge take newcomers? |
| [Out of CPU](out-of-cpu.md) | How does an edge find its own limit? |
| [Hostile members](hostile-members.md) | What can one member cost the others? |
| [Edge CPU](edge-cpu.md) | Where does an edge's CPU time go? |
| [Handshake size](handshake-size.md), [Random seeding](random-seeding.md) | What makes a console's arrival cheap? |
| [Overload that lasts](overload-that-lasts.md) | Why did a release leave an edge overloaded for good? |
| [Spare time](spare-time.md) | Why did five million consoles find half-idle edges shut, and what does a shard count instead? |
| [Swamped edges](swamped-edges.md) | Why did an edge stay swamped once it had its CPU back, and how does it shed consoles? |
| [The cost of an arrival](cost-of-an-arrival.md) | How far is a handshake from its floor, and why does that gap stand? |
| [Departures from the draft](departures.md) | Why does the protocol differ from the draft, and from Flexicast? |
| [Directions](directions.md) | How does a console reach its home edge with one handshake? |
| [Scale](scale.md) | What did the largest runs find? |

## The fleet and its disks

| Entry | Question |
|---|---|
| [Fleet time](fleet-time.md) | How do edges switch keys together with no wall clock to trust? |
| [Fleet connections](fleet-connections.md) | How do the log and bulk transfers share a port? |
| [Log format](log-format.md) | How can the stored log gain fields? |
| [Old disks](old-disks.md) | How does an edge rejoin when its disk may be out of date? |
| [Restoring](restoring.md), [Holding](holding.md) | How does a restored fleet keep revoked consoles out? |
| [History in an archive](history-in-an-archive.md) | How does a fleet tell a rollback from a power cut, and why is its Raft its own? |
| [Agreeing on a format](agreeing-on-a-format.md) | How does a release add an edit or a field to the history, while edges are upgraded one at a time? |
| [A map's differences, and checkpoints](maps-and-checkpoints.md) | How does a map of 200,000 links change every night, and slow no start or command? |
| [Addresses as a feed](address-feed.md) | How do edges know the links of ten million prefixes that change all day? |
| [The feed by terms](feed-by-terms.md) | Which version of the feed stands after a crash, a pause or a lost disk? |
| [Releases wait for a read](releases-wait-for-a-read.md) | When may an edge make a timed release? |
| [Titles that can't return or be hidden](titles-that-cannot-return-or-be-hidden.md) | Which lost titles stay lost, and what can a studio still detect? |
| [What forks can't order](what-forks-cannot-order.md) | Which wrong answers after a fork have no fix? |
| [Outlasting the archive's site](outlasting-the-archives-site.md) | When can a fleet take a restarted edge back without its archive? |
| [Snapshots](snapshots.md) | How does an edge learn that its machine was restored or cloned? |
| [Simulating the fleet](simulating-the-fleet.md) | What did the seeds find, and what became of the old fault tests? |
| [Waking with stopped clocks](waking-with-stopped-clocks.md) | How long can a paused machine use an old key? |
| [Archive stores](archive-stores.md) | Where is a fleet's history kept, and what do the commands do about it? |
| [Migrating to the archive](migrating-to-the-archive.md) | How do fleets of 0.1 to 0.4 keep their titles and bans? |
| [Old faults, new design](old-faults-new-design.md) | Which test now plays each fault that `restore` was tested with? |
| [Checking the archive](checking-the-archive.md) | What did an independent check of the archive and of its replaced tests find? |
| [Checking the merged fleet](checking-the-merged-fleet.md) | Do the promises hold on real processes after the fixes, and through key passes, leases and relays that fill? |
| [Checking parts, repeaters and upgrades](checking-parts-and-upgrades.md) | Do parts, sweeps, repeaters and an upgrade from 0.4 keep the promises under faults? |
| [Upgrading from 0.6](upgrading-from-0.6.md) | Do the changelog's steps take a loaded provider and its homes from 0.6 to 0.7? |
| [Checking the release](checking-the-release.md) | What did the last independent check of 0.5 find? |
| [Checking replaced tests](checking-replaced-tests.md) | Are the tests that were replaced after 0.5 as strict? |
| [The cost of the fixes](cost-of-the-fixes.md) | What did the fixes after 0.5 cost, and what did fresh seeds find? |
| [Three leads](leads-in-the-store-and-the-schedule.md) | Which suspected bugs in the store and the schedule led to no change? |
| [Old commands](old-commands.md) | How is a paused or cut-off edge kept from undoing or ignoring a change? |
| [Taking edges out](taking-edges-out.md) | When is it safe to stop an edge? |
| [Publishing](publishing.md) | How does a file get to every edge? |
| [Publishing a folder](publishing-a-folder.md) | Where does its time go, and how can a hotfix move only what changed? |
| [Whole sources](whole-sources.md) | How does `publish` know that a URL or a pipe gave the right bytes? |
| [Proofs on disk](proofs-on-disk.md) | How are an object's proofs stored? |
| [Sick disks](sick-disks.md) | How does an edge judge its disk? |
| [What an operator reads](true-status.md) | How does an edge tell a failed download from one that moved, and when is a fleet ready? |
| [Counting downloads](counting-downloads.md) | How is a download counted once, whichever edges hear of it? |
| [Watching a release](watching-a-release.md) | Where is a release's progress added up, and how true is it? |
| [Reporting on a release](reporting-on-a-release.md) | Where do the figures of `tidecast report` come from? |

## Trust

| Entry | Question |
|---|---|
| [Tokens](tokens.md) | What can a login service issue, and what does expiry end? |
| [Login outage](login-outage.md) | What becomes of downloads when no new tokens come? |
| [Whose token](whose-token.md) | Which token does a download show, and what does a refused one cost? |
| [Identities](identities.md) | When are two spellings the same console? |
| [Revocation list](revocation-list.md) | How does the catalogue hold a million revoked consoles? |
| [Certificates](certificates.md) | How are certificates renewed and revoked? |
| [The search for keys, in layers](search-for-keys-in-layers.md) | How is a key found under any mix of encodings? |

## Structure and testing

| Entry | Question |
|---|---|
| [QUIC without a runtime](quic-without-a-runtime.md), [One client and one server](sans-io-client-and-server.md) | Why does the protocol do no I/O of its own? |
| [Simulation](simulation.md) | What did seeded faults find? |
| [Simulating layers](simulating-layers.md) | How are recovery, extreme values and forgeries tested, and what did that find? |
| [The table's baseline](table-baseline.md) | How slow was each line, home, disk and link before any work on their speed? |
| [Models of homes and links](models-of-homes-and-links.md), [Console disks](console-disks.md) | How near are the models of Wi-Fi, queues, neighbours and disks to real runs? |
| [Judging links](judging-links.md) | How are links and rate control judged on inputs that they were not fitted to? |
| [One table of stretch](table-of-stretch.md) | How are real downloads timed beside nginx and curl, on modelled disks and lines? |
| [Rows for folders](rows-for-folders.md) | What do an install, an update and a hotfix cost beside curl and tar? |
| [The real length](real-length.md) | How is a 48 GB download judged in seconds, and how did 0.2.0 fare? |
| [Old against new](old-against-new.md) | Does the fountain still win with real processes? |
| [Real lines](real-lines.md) | How was the fabric made to fail where the kernel does? |
| [Fabric's virtual time](fabric-virtual-time.md), [Fabric across hosts](fabric-across-hosts.md) | How does the simulated network stay accurate on busy machines, and on many? |
| [Lab consoles](lab-consoles.md), [Lab hosts](lab-hosts.md), [Packet checker](packet-checker.md), [The lab on coded channels](lab-on-coded-channels.md) | How does the lab run and check a large crowd? |
| [Summary consoles](summary-consoles.md), [Hosts set aside](lab-hosts-set-aside.md), [The true morning](true-morning.md) | How does the lab play a true-size morning, and which hosts count? |
| [A lab for five million](lab-for-five-million.md) | How does the lab hold 100,000 access links, and lose nothing between hosts? |
| [Light consoles](light-consoles.md) | How can the lab hold five million real connections? |
| [Where the time goes](where-the-time-goes.md), [Five million on 48 edges](the-morning-on-48-edges.md) | What limits the main job at full size? |
| [Lucky seeds](lucky-seeds.md) | What is done with a test that passed by the luck of its seed? |
| [Measuring 0.7](measuring-0.7.md) | How does it compare with 0.6, 0.1 and the rival? |
| [Running the old cases](running-the-old-cases.md) | Did the redesigns bring back a fault of an earlier release? |
| [Timing the installs](timing-the-installs.md) | What did the new install path gain, on a quiet machine? |
| [Checking the redesigns' tests](checking-the-redesigns-tests.md) | Did any replaced test get looser? |
| [A check of the tests of links, admission and mirrors](checking-the-new-links-tests.md) | Are the tests that changed with them as strict? |
| [Checking 0.7's promises](checking-0.7s-promises.md) | Do clients' records keep the promises after the redesigns, with passes, mirrors and checkpoints? |
| [Audit](audit.md) | What did an independent checker find? |
| [Checks side by side](checks-side-by-side.md) | Where did the time of CI go, and what did running its steps at once break? |
| [The checks as a graph](checks-as-a-graph.md) | What does each check cost, and how do they share the cores without upsetting timed tests? |
| [Flaky tests](flaky-tests.md) | Why did tests fail by chance? |
| [Loosened tests](loosened-tests.md) | Which bounds were moved to land a change? |
| [Dependable CI](dependable-ci.md) | How do a thousand timed tests share one machine? |
| [Faults from outside](faults-from-outside.md) | What did ICMP, a new interface, a signal and a bad token break? |
| [Baseline](baseline.md) | Which early commit are timings compared with? |
| [Contradictions](contradictions.md) | What became of each disagreement between the documents |
| [Leads on tokens and relays](leads-on-tokens-and-relays.md) | What became of each lead that testers had no time for |
| [Sightings that were not repeated](sightings-that-were-not-repeated.md) | What testers saw once, and nobody has followed |
| [Leads from outside specifications](leads-from-outside-specs.md) | What became of the last leads on buckets, mounts and names |

## Designs that were replaced

| Entry | Replaced by |
|---|---|
| [Finding the line](finding-the-line.md) from pairs of packets | [Trains](trains.md) |
| [Judging loss](judging-loss.md) by a table of rules | [Trains](trains.md) |
| [Trains](trains.md) of unicast packets, to measure a line | [Rate control](rate-control.md) |
| The first [dialer](dialing.md) | [Retry budget](retry-budget.md) |

## Bugs

[Each bug has an entry of its own](bugs/README.md).
