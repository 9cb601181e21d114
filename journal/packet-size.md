# Packet size and groups

Channel packets were up to 1,480 bytes over IPv4 and 1,500 over IPv6. Behind PPPoE with IPv6, or behind DS-Lite, every one was
dropped, and whole downloads went by unicast with nothing to say why.

## One MTU for each title

A symbol must be the same on every channel and by unicast, so that a console can combine them. The size therefore belongs
to the title. It was already in the descriptor's hash, so two sizes can't share a key.

The default is 1,400, which leaves 100 bytes for tunnels. Headers then add 5.6% over IPv4, against 5.2% before. With it, 64 MiB came
99.2% by multicast through a port that dropped packets over 1,492 or 1,400 bytes with IPv6, or over 1,460 with IPv4.

What is on disk does not depend on the size. Stores and sinks know an object by its layout at the default MTU, and a block is
padded again where it meets a title. The other way was to leave the size out of a layout's equality. That would have touched less
code, but the sealer relies on that equality to refuse a block of another shape.

Titles from a version 1 log take the default, and so get new channels. Keeping their old packets would have left them broken in the
same homes.

## The 45 bytes around a symbol stay

These are worked out, not measured.

| Change | Saves | Why not |
|---|---|---|
| A 4-byte channel ID | 0.3% | With 16,000 live channels, two would share an ID 3% of the time |
| A 1-byte stream ID | 0.2% | The stream ID is how a checker finds a packet's object |
| No length in the STREAM frame | 0.2% | The symbol in which a block ends needs it, and packets of two lengths can't be sent in one batch |
| A 4-byte offset | 0.3% | Only for objects under 1 GiB |

Together they are 0.7% for a real release. They would also break every checker that was written from the published format.

## Groups

Every fleet used to start at 232.0.1.0, so two of them met on switches that ignore sources. The first idea was to hash each title's
incarnation into the range, which stores nothing. But 60 titles of 600 groups in 232.0.0.0/8 would overlap about one time in
eight, and a narrow range always. So the publishing edge picks a random place that no live title has, and the title records it.
Two publishes at the same moment can still pick overlapping places. That costs room on some lines, and no wrong byte, since
packets are told apart by channel ID.
