# Archive stores

## The problem

In 0.4 the only history outside the edges was the admins' folders, which are unordered, uncountable and offline. A power cut held the fleet for an operator, and restoring the machines and the folder
from one backup served a revoked console while every command exited 0. The fleet now needs one store that a starting edge can read. It needs only `create`, `get` and `list`, and one winner for each key.

## The stores

None of these choices rests on a timing: the leader makes a call or two a second. One test gives 20 keys to 8 writers each, and finds one winner for each key in a folder, through the server and in MinIO.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A folder | Our own: sync a temporary file, hard-link it, sync the folders | `object_store`'s folder, since we need three rules of our own. A missing root is an error and is never made. `get` syncs the folder, as a writer may die between its link and its sync. Files take the root's mode, as the operator and the edges are different users. |
| A bucket | `object_store`, with keys from the environment | Copying the operator's keys into each edge's folder would spread a secret that nobody chose to spread. The library's fallback to a cloud's metadata service would only hang in a provider's network, so a missing key is an error. |
| The server's protocol | Framed calls on TLS over TCP, with kept connections | HTTP would need a client that verifies the name `archive` at any address, for three verbs. The fleet's QUIC would make this crate depend on the one that uses it. |
| Revoked edges at the server | Every call carries the caller's revocation lists, which prove themselves | A file to install by hand would be forgotten, and a stolen edge has the key to forge entries. |
| Two fleets in one place | Each uses the prefix of its authority's fingerprint | Refusing a used place would break `rm -r fleet; tidecast up`, since `fleet.archive` outlives the folder on purpose. |
| The path in configs | Absolute | With a relative one, copying the parent folder would give a second fleet an archive of its own. |
| A server before its fleet exists | `init` writes the server's folder with entry 1 in it | A second command after the server starts would leave a fleet that can't start until someone runs it. |

## The commands

- **`revoke` has no queue at the edges.** It reads the end of the history from a majority, and asks again if another command came between, so it is never void. The price: a `revoke` that waits through an outage no longer goes in ahead of the first new key.
- **Exit 3** means that the fleet has a change and the archive does not. Exit 0 would hide the risk, and exit 1 would say that a ban which holds had failed.
- **Seeding asks twice.** It first checks that most voters have copies and that the new place does not conflict, and only then has the edges refuse the old archive. A refusal therefore changes nothing. A voter with an empty disk is not counted.
- **The folder's copy is locked only while it is read or written.** Holding the lock over the network would let one paused command stop all others.
- **The unit no longer runs `check` before a start.** `check` now fails while the archive is down, which would have stopped the restarts that are meant to go on.

## Wrong guesses

- With records gone, a repeated `unrevoke` or `token-key remove` looked like a typo and failed. The history knows what was ever edited, so the command asks it.
- `certificate revoke` first insisted on an entry in the history. That can't be had when it shuts out the fleet's only edge. Any leader now archives the lists that it has heard of.
- Only named admins' folders followed changes of edges. A fleet's folder from a backup would have needed mending by hand, so every folder follows.
- I relied on the edges to refuse an archive that they had left. A second reader restored the machines and the folder from before a move, and the fleet started from the old archive with four bans lost. The old place now gets an object that names the new one.
- Seeding took the folder's later entries for a tail that had lost its slots, and overwrote the last copy of four bans. The same reader found that. It now refuses, and a copy that the operator gives up is kept aside.

## A renewed certificate

Following the manual with a server found this. After `certificate renew`, `certificate revoke --superseded` exited 3, and the server refused the leader as revoked.
A leader looks at the archive twice a second, so it never gave up the connection that its old certificate had opened. That certificate's expiry would have done the same, two years later.
The tests of certificates had all used a folder. A connection whose call fails is now dropped, and the call is made again on a new one.
