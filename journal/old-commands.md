# An old command must not undo a newer one

## The problem

At 02b85f4, an edge was frozen just as `reschedule --release-in 0s` reached it. The command went on through another edge, and the operator then put the release off
for a day. The edge woke, read the request from its socket, and committed it. The same brought back a withdrawn title and a removed token key. An edge that was
cut off during `revoke` also reversed a later `unrevoke`: it saw that the undo had come between, believed that its caller was still waiting, and tried again.

"Every change is safe to repeat" had been taken for enough. It is safe only while nothing else comes between the two tries.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| The edge checks that its caller is still connected | A woken edge can't know, as the close is behind the request in its socket. It can also freeze after the check |
| A deadline in each call | Needs the operator's clock and the fleet's to agree, and leaves a window as long as the deadline |
| A random ID for each command, which the log remembers | Stops a repeat, but not a command that failed everywhere else and is first applied late |
| The edge stamps the change, as it did with counts of undos | A woken edge may catch up before it reads the request. The stamp has to come from the command |
| The command sends the log index that it saw, and the log keeps the index of each thing's last change | Kept. One check in the state machine covers every kind |

## Details that mattered

- **No ID is needed for retries.** The first plan had one, so that a command would not be refused because of its own first try. Instead, an overtaken change is tried on a copy
  of the state, and succeeds if it would change nothing. That also lets two operators withdraw one title at once.
- **A change that changes nothing still counts as a change.** Otherwise withdrawing a withdrawn title would not defeat an older publish that is on its way.
- **`publish` takes its index before it reads the file.** A withdrawal during a long upload then makes it fail, where it used to bring the title back. It also had to become one
  entry, since its second, which set the time, would have been overtaken by its first.
- **`revoke` must work with no majority**, so it takes any edge's committed index. That can only be too low, which at worst drops a console that was let back in before. The command
  then tries once more with a current index. The retry moved from the edge to the command, which knows that it is alive.
- **Each console has its own index.** One index for all undos is smaller, but an undo of one console would then drop another's queued revocation.

That costs memory. With a million consoles revoked, an edge's peak went from 160 and 167 MB to 250 and 256 MB, and its CPU time from 5.5 and 5.7 s to 6.2 and 6.8 s
(`scripts/revoke-speed`, two alternating runs on four busy cores). The indexes are never pruned, since a queued revocation has no age at which it may be dropped.

Changes of edges needed nothing: a removed edge's number is never used again, so no later change reverses one.

## An edge that misses a change

A cut-off edge went on with unicast for 14.4 s after `withdraw` returned, as it kept its consoles until its keys ran out. Going by the senders' heartbeats alone would miss
an edge that hears everyone but the leader, which is in touch and gets no entries. So an edge must also have had all that its leader had committed, within 2 s. That is read from raft's own
heartbeats, and outlasts an election of 1.2 s. A lease from quorum reads was set aside on paper: five times as many reads, for a bound of 3 s.

Refusing every console of such an edge, as 400fe04 did, would empty the channels whenever the whole fleet loses its majority. So members stay, and only their unicast stops.
A command whose change is not on every edge waits 2.5 s, which is the price of "has stopped" while an edge is down. With that, the last block came before the command returned.

## A slow clock

With one edge of three down, a restarted edge had heard two clocks, took the earlier, and so accepted expired tokens. Taking the later for tokens would instead refuse good ones
whenever the wrong clock is ahead. But the edge that ran throughout still has the third reading, so edges now pass on a median that three clocks have settled. Only if both restart is
there a true tie. Tokens then go by the later clock and releases by the earlier, which may refuse good tokens and lets nothing out.
