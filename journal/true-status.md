# What an operator reads

Scripts that played a release morning found figures in `status` and `plan` that were false. Each came from a guess, or from a fact that was left out.

## FAILED counted every change of edge

Twelve downloads all finished, and FAILED read 9. An edge counted each console that left unfinished, and it can't see whether that console gave up or moved. These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| The console says when it gives up | One that crashes or loses power says nothing, so FAILED would flatter. |
| Sum departures, and subtract arrivals from other edges | A killed edge counts no departures, so its 100,000 consoles would hide every real failure. |
| The same, with the console naming its last edge | While the edge that holds the arrivals is down, they are missing from the sum. A rolling restart would show false failures. |
| The new edge tells the old one | A failover would add a message for each console, just when edges are busiest, and a lost one would stay wrong. |
| **The old edge asks the others** | |

The edge that a console left asks in its heartbeat whether that identity has begun that title since. It asks about 60 downloads twice a second, which is under 2 kB/s. A dead edge asks nothing, so a failover costs
nothing. Questions repeat, so a lost datagram only delays the answer. Consoles of every version are covered, since they take no part.

The first idea was to ask whether the other edge *has* the console. Two edges that had both lost it would then each excuse the other, as one still holds the silent connection. Comparing when the two sessions began has no such circle.

A console counts as failed after seven unanswered rounds, and leaves the count if it returns within 10 minutes. Prometheus reads a falling counter as a restart, so the metric has only failures that are past that time, and none from before a restart.
If an edge restarts in those 10 minutes, the failures that it had counted stay.

The counts are kept by name, apart from the table of links, so they outlast a new map too. They are saved each second.

## Ready ignored relays

Waiting for every relay to have every title would never end in a fleet of 2,000, where one is always down, or with small relays that keep only the newest titles. So the fleet waits for a relay that is fetching, and for any that lacks a title
whose release is to come. The rest are warnings. The edge compares the relay's titles with its own catalogue, because a relay that has not yet heard of a title reports that it lacks none.

## A dead relay stayed up

Any heartbeat of an edge vouched for the relays that it had last named, even after a restart had made it forget them. A heartbeat now has the edge's uptime, and vouches only for what that run has said.

## The only sender below a link

A sender was blamed for a link only by comparison with other senders there, and one title has one sender. It is now compared with the other links, assuming that at least 70% of a link's homes may lack multicast. That takes 26 consoles on one edge, none of which hears it.
The sender takes the blame only while some console hears it, so a network with no multicast blames nobody. Moving the channel would tell the edge's fault from the link's, but a link of liars could then move everyone's channel. So the fault names both causes.

## `plan`

The model added repair to a link's load and never let it slow anyone, so it showed a backbone 262% full beside a p99 stretch of 1.10. Members are now slowed until their repair fits.
If a map can't hold the relays that are needed, their rate is doubled until it can.

## Settings that can never work

Only `init` and `check` refuse them. Refusing them when a config is read would stop a folder from opening, and with it the commands that could mend it.

## A half-written file

Linux grants a lease on FUSE without asking the file system's server, and a granted lease was taken to mean that there is no writer. Only a refusal had been checked against a list of three network file systems. The list now names the local ones, and a lease counts nowhere else.

Elsewhere, a file at first still counted as finished after 15 minutes with no change. An upload can pause for longer, or die, or set the file's time, so that guess could spend a name on half a file. No longer wait would be safe, and a size shows nothing.
The operator must now give the hash, or say `--unchecked`. That also costs a flag for another user's file on a local disk. File systems that can't be written need none. A folder had been checked only against this machine's processes, and now each of its files gets the same check.
Two tests ended by publishing a file that had been aged by 16 minutes. They now expect a refusal there: `a_file_that_is_being_written_is_not_published_through_fuse`, and `another_users_file_is_published_only_once_it_has_long_been_left_alone`, renamed `…_only_on_the_operators_word_however_old_it_is`.

## A channel that paused

A dead edge's members counted for 8 s. But a console whose channel flows looks for another edge only when it needs a key, so its channel stopped first, for 1.5 to 2.3 s. They now count for the 24 s that their keys can last.

That ended the pauses at the sender, as a capture showed, yet the lab still measured 1.4 to 1.8 s in about half of its runs. The lab counts only packets that some member is joined for. Consoles' logs showed the cause in three runs of three:
a title's sender and standby were the two dead edges, and so were the edges of both its consoles. Nobody could tell them of the third edge, and they found it only by noticing the silence.

The first guess was that they waited too long, by allowing for a slow join. Trying the reserves after 0.6 s changed nothing, and was taken out. At 550 kbit/s the wait for three missing packets, and for a late read, takes the rest of the time.
A console whose own edge is the sender or the standby now joins for a third source, so no two deaths need a message. That takes a fourth entry for each group in its gateway, which a small gateway would pay for in speed.
So it is done only on channels of under 500 packets a second. On faster ones the packets are close together, and the old rule stands. Eight runs on four seeds then had longest pauses of 0.53 to 0.63 s. Faster channels were not measured again.

## Revocations under a `ulimit`

Every edge holds the whole list, so a check by the edge that takes the call would not protect the others. Each edge's heartbeat says how many revoked consoles its limit leaves room for, and any edge refuses a batch that would pass the least.
It allows 2 kB for each. Under a limit of 1,000 MiB on two cores, an edge took 360,448 identities of 128 bytes, refused the next batch, and peaked at 512 MiB.

An edge that was started under a new limit, with 750,000 in its history, aborted in its first second. It now replays its copy an entry at a time, and stops with an error at the first that passes its room. One that learns of them from the others drains, and gives the same error.
The size of the history's file was no use for this, as short identities cost far more memory for each byte. One entry is still opened whole, so a migrated fleet's first entry, which has the entire list, is not covered.

The 2 kB came from the old log. On three edges with 750,000 identities of 128 bytes, in one run, peak address space grew for each by 516 bytes as they were revoked, 604 at a restart, 708 in catching up from nothing, and 721 in a cold start after a third had been let back in and revoked again. The allowance is now 1 kB.
