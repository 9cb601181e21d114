# A feed that is ordered by terms

**The problem.** Testers found five ways in which the address feed of 0.7 lost confirmed changes (bugs 2200 to 2203). The feed was consensus with no terms: versions were ordered by the time of day, an empty disk counted toward a majority,
and an update was numbered when it reached the leader. It used real clocks and locks, so no seed could replay it, and each earlier patch (bugs 1801 and 1802) had caused one of the new finds.

The rules are now a state machine with no I/O, in `tidecast-fleet/src/feed`. The edge and the fleet's simulation both drive it.

## What orders versions

| Option | Verdict |
|---|---|
| Put the feed in the history | The history is never trimmed and needs the archive, and the feed must do without both. |
| Put its version in the group's agreed value | A cold start forgets that value. |
| The slot of the group's `Start`, and the term | A restore of the archive lowers the slot. |
| A new version type beside that of 0.7 | Two orders would have to agree all through a rolling upgrade. |
| **The group's first epoch number and the term, packed into 0.7's three numbers** | Chosen. Epoch numbers already rise through a restore. Edges of 0.7 compare the same three numbers, so they follow a new leader unchanged, and the two files of prefixes keep their format. |

A restore with clocks that went back can leave a version that looks later than the present term. A leader that finds one makes a quorum read, which proves that no later term exists, and then numbers above it.

Edges make no promise to a leader, as they would in Paxos. The leader makes a quorum read after most voters have stored an update, so any later leader is elected after that and finds it.

Each new leader has the feed that it found stored again under its own term. We expected terms to do most of the work, and that was a wrong guess: with terms switched off in the simulation, the first seed that lost an update was
number 870. A leader has only one update under way, so a stray version is nearly always outranked by the new leader's first two. Renumbering changes only the small file `feed-label`, so it works on a full disk.

## A disk that was lost

The plain design refuses updates until most voters vouch for their disks. We did not take it. It stops a stream for as long as one edge is down after another has lost its disk. It also can't help when a disk has been rolled back,
since such a disk vouches in good faith.

Instead the leader goes on, and notes a *gap*: the version that it found, the edges that it did not hear, and all changes since. An unheard edge keeps its copy until the leader has seen it. If that copy is later, the leader makes the
gap's changes again on top of it. Vouching decides only two things. One is whether `network find` may answer meanwhile. The other is whether a returning copy must be marked as confirmed to count, which keeps a dead leader's failed feed out.

A gap that most voters vouched for is given up at 65,536 changes, which bounds what an edge that stays down costs. One in doubt takes 1,048,576, and further changes then wait. There is only one gap at a time, so a second loss before
the first is made good can lose changes that only a minority still has.

A blank disk can't tell a new fleet from a lost one. The first term of the first group can have had no feed before it, so its leader trusts every disk.

## The order of commands

| Option | Verdict |
|---|---|
| The time of day at which the command began | After clocks were set back, every update would count as older than the last whole feed, and be dropped in silence. |
| The version that the command had seen, as the history does | A nightly whole feed would always be refused beside a stream. It also can't order two commands that saw the same version. |
| **A ticket from the leader: its term and its boot clock** | Chosen. It costs one more call for each update. |

An update that is older than the last whole feed succeeds and changes nothing. Any other goes beneath the updates with later tickets, which the leader takes from the last 1,024. If those don't reach back far enough, as after a restart
of every edge, the update is refused. If the whole fleet is rolled back with its memory and no clock shows it, a command from before can still count as later than one from after. The simulation found that, and excuses just that.

## The simulation

The replicas only look at the simulated nodes, and draw from a generator of their own, so every existing seed plays as before. A quorum read of the feed is the node's next periodic one, since a read of its own would have changed the
node's messages. Operators send changes and whole feeds, die, and try again. Every read must show, for each home, no command that began before a confirmed one. At the end every edge must serve and store the same feed.

Three rules can be broken on purpose, and a test shows that the check notices each. The first run also showed that updates whose commands had gone could fill the leader's queue, so those are now dropped.
