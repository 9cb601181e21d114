# Letting a new edge send an old title

This is a design. None of it is built.

## The problem

A title's senders are the edges of the day it was published. An edge added later serves that title's consoles but never
sends its channels. Each removal takes a standby away, and once every first sender has been replaced the title goes wholly
by unicast. Publishing the same file under a new name is today's way out: it shares the stored copy and gets today's edges.

The list is fixed because of the network, not the cipher. Any edge makes the same packets, but a source-specific join names
its sources. If a channel moved to an edge that its members' joins don't list, they would hear nothing.

## Options

| Option | Trouble |
|---|---|
| Derive the candidates from today's edges | Every change of members reshuffles nearly every channel, under consoles that are joined. Edges that apply it at different moments disagree on who sends. |
| Rendezvous hashing over today's edges | Moves only a fair share of channels, but still moves them under joined consoles. |
| A sender address for each title that moves between edges | Needs routing that Tidecast does not control. |
| Change the list in the log, in two steps | The one proposed. |

## The design

1. When the voters differ from a live title's senders, and every new one holds the object, the leader commits
   `Senders { name, next, from_epoch }`, with `from_epoch` two epochs ahead.
2. From then on, edges announce each channel with the sources of both lists. A join may have ten, so a step may bring in
   only two new candidates for any channel. Rendezvous hashing gives that for two edges at a time, and today's stride does not.
3. A member gets the new announcement with its next key, and joins again with the wider list. One that has not is without a
   key at `from_epoch`, and leaves as it does today.
4. From `from_epoch`, `Duty` ranks by the new list. Whoever sends keeps a channel while it has members, so no running
   channel moves, and the new edge takes its share as channels start.

Keys, packet numbers and the descriptor don't depend on the sender, so nothing in it touches nonces. The work is in step 3,
changing a join's sources with no gap, and in giving the simulation changes of membership, which it lacks.
