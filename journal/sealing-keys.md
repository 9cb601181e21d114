# Passes are sealed under a random key that only edges have

## The problem

Passes were sealed under an epoch's secret, which edges kept for four epochs and on no disk. So a restart of the fleet voided every pass, just when all consoles needed theirs. Removing any edge did the same.

| Option | Outcome |
|---|---|
| A key in the history | Set aside: the archive and every backup would let their reader forge passes, and read the keys in answers |
| A key that follows from the fleet's authority | Set aside: it could never be changed after a theft |
| One key for each edge | Set aside: a pass must work at the edges that survive |
| **A random key, shared by heartbeats and kept on edges' disks** | Built |

## The design

There is no vote. An edge with no current key draws one, and all choose the oldest. The others stay good for an hour, so no pass is lost while they settle.

A key names digests of the revoked certificates and the removed edges under which it was drawn. It is shared under the secret of an epoch that no expelled edge has had. So an edge that is being expelled can neither learn the next key nor plant one.

| Event | What happens to passes |
|---|---|
| The whole fleet restarts | Nothing, if one disk has the key |
| An edge is removed | Connected consoles get passes of a new key within a minute. The old key lasts an hour, and so do the passes that follow from its passes, since the removed edge could have written those |
| An edge's certificate is revoked | All are void at once. Connected consoles get new ones with their next key. Holders are answered as probes, back off, and queue for places |

A removal is gentle because operators remove dead edges in the midst of an outage. An edge that may be in other hands must be revoked.
