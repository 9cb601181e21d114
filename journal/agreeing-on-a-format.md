# Agreeing on a format

**The problem.** An edge stops at any field of an entry that it does not know, since it would otherwise serve from another catalogue. Edges are upgraded one at a time, so up to 0.6 no release could add an edit or a field. It put eight new fields in an appendix that old edges skip, and bugs 1004, 1240 and 1300 each gave up the plain design because 0.5 could not read it. Products and studios need new fields that no edge may skip.

**The design.** The history has a format. Entry 1 names it, and one entry raises it. `history/format.rs` gives the first format of every edit, field, intent and refusal, by matches that name each one, so the compiler asks whoever adds another.

## How the leader learns what edges read

| Option | Verdict |
|---|---|
| A field in each acknowledgement | This was the first plan. But only the leader hears those, and during an upgrade the leader is often of 0.6. An upgraded edge could then name none but the leader in its refusal |
| An entry for each edge's version | It outlasts a restart, so it is wrong after a downgrade, and 0.6 can't read it |
| The operator runs a command | It keeps the way back open for longer, but is a step to forget, and studios would be refused until someone took it |
| Each edge tells every other, while its history is behind it | Chosen. 0.6 drops the message. Leader, refusal and `status` use one list, and a fleet at the newest format sends nothing |

A word counts for 1.5 s. So a dead edge holds the format back until it is started or removed, even if it was upgraded before it died: nobody can know which build it will come back with. Joining edges count, and so do removed ones that still vote. Other removed edges are given entries only up to their removal.

## Where an edit is stopped

The leader is the wrong place for the only check. A leader of 0.6 skips a field that it does not know in a *message*, so it would make the edit without its product, and report success. So the edge that takes the command holds it back, and refuses after 1 s with the edges' names. The leader checks too, for what it adds to an edit, and sealing asserts it.

That refusal is no verdict, since 0.6 would have to store it. A command that has asked two edges in the second in which the format rises may be refused by one while the other makes the change. Requiring that the command's stamp has seen the rise would close that, but would also refuse every long publish that began before it.

A new kind of refusal is stored as its words while the format is old. 0.6 had a variant for that, which only 0.5 could not read.

## Outages, rollbacks and forks

- **The format takes effect when its entry is committed.** Whatever needs it comes later in the same chain, so no history has one without the other.
- **A fork can lose the rise.** The winning history then rises again by itself. An orphan that needs the format waits for that, and is not refused. A group confirms nothing while most voters hold lost bans, so the rise must not wait for a confirmation, or each would wait for the other.
- **It does wait for the archive to answer.** 0.6 takes its copy for damaged from the first entry that it can't read, and cuts it there. If most voters were put back while the archive lacked the rise, they would start a group without the bans that followed it. With the rise in the archive, they start none.

## What the old program does

0.6 can't be changed, so the new edges must protect the operator from it. Read in its code:

- Its commands call any entry that they can't read a *loss of changes*, and the manual's answer to that is `seed-archive --give-up-later-changes`. That would take the entries before the rise for the whole history, and make every edge leave the true archive.
- Its `continue-without` would hand on only the bans from before the rise.

So the four calls that act on entries now carry the format that their command reads, and an edge refuses a command that is too old. Other calls still work, so a ban from an old machine goes through.

From 0.7 on, an edge or a command fails on a local copy that is too new, and leaves it as it is.

## What the simulation found

One seed in five now begins as a fleet of the last release, whose machines are upgraded and put back among the other faults. Its old build is today's node with a lower limit on formats. Of the first 3,000 seeds, 12 showed [bug 1401](bugs/bug-1401-too-old-image-serves-on.md).

## Letting go of 0.5

A rolling upgrade now goes from 0.6 only. So the commands no longer mend a build's parts after a leader that changed only its index, and edges no longer tell each other their limits on memory in heartbeats, to refuse a list that such a leader would take. All that reads what 0.5 *stored* stays.

0.5 and 0.6 share an ALPN, so no handshake can tell them apart. But 0.5's heartbeats, acknowledgements and reports each lack a field that 0.6 always sends. Those fields are now required, and an edge names the sender of a message that lacks one. To the group, such an edge is simply down.
