# Keeping studios apart

## The problem

Two faults outlasted a round of patches, each with a test that was expected to fail.

- Only the fleet's folder recorded studios. After a restore it could issue `hawk` beside a forgotten `hawk-forge`, or `hawk` to a second company ([bug 1300](bugs/bug-1300-restored-folder-forgot-a-studio.md)).
- Edges stored an object once. A studio that had a file could tell whether another had published it, since its own `publish` then sent nothing ([bug 1004](bugs/bug-1004-studio-is-told-of-anothers-file.md)).

Both mends had been put off because edges of 0.5 could read no new entry. [The format](agreeing-on-a-format.md) removes that reason.

## Names

| Option | Verdict |
|---|---|
| A new studio has no hyphen, and owns `NAME/` | Not built. It needs no record, and was the first plan. But every script and page that says `issue-studio kestrel` and then `--name kestrel-1.0` would fail, and a slash would reach paths, URLs and default file names. A restored folder could still give `hawk/` to two companies. It would also renew a forgotten `hawk` of 0.6 into other names than its titles have. |
| A new studio has no hyphen, and owns `NAME-` | Dropped. It would overlap a forgotten `hawk-forge` of 0.6. |
| The longest prefix owns a name | Dropped. Passes have one prefix, and a later studio would take names from an earlier one. |
| Only `issue-studio` records a studio in the history | Dropped. It would need a running fleet, would lack the studios of 0.6, and is undone by a restore of the archive. |
| **The history records a studio, and edges serve none that overlaps it** | Chosen |

The rule is in one place, `history/studios.rs`, and it does not rest on anyone's memory. `issue-studio` adds the studio if the fleet runs. Otherwise its first call that may wait does, which also covers 0.5's and 0.6's studios and a restored archive. A rollback or a withdrawal never waits for that.

A name is not enough to know a studio by, so a new certificate carries a random ID, which renewals keep. An older certificate's ID is the hash of its name. If the folder and the archive have both forgotten a studio, and another is issued over it, then the one that is recorded first is served. The other is told to ask the operator. That is the best that can be done, since nothing that is left knew of the first.

I first meant a title to hold only its studio's ID. But titles return from a lost history and other grants don't, so a title could have come back with nobody to own it. A title now names its studio, and listing it records that studio too, or is refused.

The old checks by the folder's record and by names in use stay. They are the only trace of a studio of 0.6 that has not called since the upgrade.

## Files

Edges key a copy by its studio and its layout (`CopyId`), in the store, in requests to peers, in the block cache and in the sender. Admins' titles and all that earlier releases stored are in the *common* copies, whose folders keep their names. So no store is migrated.

A studio's copy is filled only by its upload, or by a peer's copy for the same studio, until its title is listed ([bug 1466](bugs/bug-1466-title-was-lost-beside-its-bytes.md)). It is therefore the proof that the studio has the bytes, and the claims, the keyed hash of the whole file and the second read for it are gone. Bytes sent, time, refusals and room no longer depend on what anyone else has sent.

| Question | Answer |
|---|---|
| Could the sender read any whole copy of a layout? | That would have left its interface alone. But it could choose a copy that nobody heals or that is about to be freed, and a title would be served before its own copy had arrived. |
| Which copy does a repeat check or mend? | The title's, whoever publishes. Only a withdrawn title moves, to its next publisher's copy. A studio is not told of a withdrawn title's copies, since a common one may outlast it. |
| Can two copies seal two ways under one descriptor? | No. A descriptor does not name the copy, and every copy has the same proven bytes and the same checked rows. |
| What happens during an upgrade from 0.6? | An edge of 0.6 ignores the studio in a peer's request, and would fill a studio's copy from a hash alone. So edges take no studio's upload until the format has risen. All its other calls go on. |

## Relays and caches

Consoles ask relays and caches by hash, and nginx keys by that URL. I first left them with one copy of an object, to save the room that relays have least of, and gave a studio's pass no relay. But a studio can also be a subscriber. It could release a file, and time with a player's token whether the relay had it already.

| Option | Verdict |
|---|---|
| One copy, which a second studio's title may use only after a fill into nothing | Dropped. The page cache and nginx would still show a title that is in demand, and so would the room that it did not need. |
| The console names the studio, in its message and its URL | Dropped. Consoles of 0.6 pass on only the fields that they know, so they would lose relays for every new title of a studio. |
| The title's number in the ticket's holder | Dropped. A ticket from an edge of 0.6 has random bits there, so an unknown number would have to mean the common copy. A studio could then withdraw its title, and time that copy with its last ticket. |
| The studio's ID in half of the tag | Dropped. It halves the signature. |
| **The tag signs the studio too, and the relay tries each that its lease lists** | Chosen. No console changes. A request costs one hash for each studio on the relay, at most 129. |

The relay's store, its ranking, its fills and its reports now go by `CopyId`, as an edge's do. It answers a cache's question about a ticket with the studio, which nginx puts in its key. A relay of 0.6 reports such a title with another mark, so edges send it nobody for that title until it is upgraded.

## Costs and what is left

- A file that two studios publish is stored twice on each edge, relay and cache.
- A gateway is a console, and keeps what it has fetched by hash. Its own clients can time that.
- A cache keeps one copy until it gets the new config.
- Studios share disks, groups and the numbering of titles. One can see that others publish, but not what.
- If a withdrawn title moves to another copy before an edge has freed the old one, that edge keeps the old one, as it does any whole copy that no title names.
