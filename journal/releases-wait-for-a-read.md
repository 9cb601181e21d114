# A release waits for a quorum read

A timed release is the one grant that needs no entry in the history. An edge that had missed a call-off therefore made it all the same ([bug 2320](bugs/bug-2320-cut-off-edge-made-a-called-off-release.md)). The rule is now that an edge acts on a release time only after a quorum read that it asked for at or after that time. Any call-off that was committed earlier is then in its catalogue.

## What a console is told meanwhile

| Option | Why it was left or taken |
|---|---|
| Let releases go by the time of the last read, as a clock that runs a little late | A release with no embargo has the present second as its time. A player who came just after the command had returned would be told that the title is not released. A branch would also name its old build at one edge after it had moved at another. |
| Refuse with `NoQuorum` | At a release, every console that arrives in that moment would back off and change edges. |
| Commit an entry at each release time | It would need a new format, and the release would wait for the archive, as grants do. |
| Give no answer yet | This was taken. The console waits as it does for an embargo, and is told nothing. It then gets the new build or the old, whichever the read shows. If the edge stops being current first, it is sent elsewhere. |

Only the consoles that the release concerns wait: those that ask for the title, for the branch, or with a token that covers the title through that branch. Sessions and key passes are not held, since some edge has granted their title already.

## The time of a read

The edge works out what the earlier bound of the time of day was when it asked. Our first plan was to subtract the read's age from the present bound. But while the edges' clocks disagree, that bound can stand still at the last settled time, and a release at that very second would have waited for as long as they did. So the age is taken from the clocks' readings, before the settled time holds them up.

## Cost

Edges read every 250 ms, at moments that were set by the fleet's own clock. A release would have waited 125 ms on average. They now read at the same rate, on the quarters of each second of the day, and release times are whole seconds. So a release waits for one tick of the node, at most 50 ms, and one quorum read.

We timed five releases of a small file on three edges that shared two cores, in three runs of each program in turn. Each release had six players who waited, and one who started at its time. These are the medians from the release's time until `get` had ended:

| Player | Before | After |
|---|---|---|
| Waited | 203, 206 and 201 ms | 165, 205 and 217 ms |
| Started at that moment | 36, 29 and 34 ms | 40, 38 and 220 ms |

Waiters are offered their title by a sweep that takes 500 ms, which hides the read. A newcomer who gets in before the read becomes a waiter, and so can lose up to one sweep. We take that to be what happened in the third run.

A release whose time falls in an election waits for the new leader. The consoles at an edge that is cut off just before a release wait up to 2 s, and then change edges. An edge of 0.7 still goes by its clock alone.
