# A log that can grow

## The problem

Version 1 stored the log in postcard, which has no tags: any new field in a title made every stored log unreadable. Titles were about
to gain a packet size and groups, and the catalogue a network map.

## Names, not numbers

Messages to consoles use CBOR with numbered fields. The log and the calls between edges use CBOR with named fields, through serde, because
openraft's own types derive only serde. The names cost bytes in messages that are few: an idle leader sends about seven a second to each edge.

## Why an unknown field stops an edge

The first idea was to skip unknown fields everywhere, as the calls do. For the log that is a silent wrong answer. An old edge that skipped a title's
packet size would send other packets than its peers. Worse, once it led, it would replicate the entry with the field stripped, and two edges would hold
different entries under one ID. So an entry carries its command as opaque bytes, and reading them is strict.

Strictness alone would let one new command stop every old edge in the middle of an upgrade. A feature level in the log, as etcd and Kafka have, needs each
author to remember to raise it. Instead the leader shows the very bytes to every edge that is up, and refuses the change if one can't read them. That sends each
command twice, which is little for commands that an operator types.

The strict reader is `serde_ignored`. It can't follow a map whose keys are structs, which the test that installs a snapshot found at once: the membership has such keys,
and now sits outside the strict part.

## The migration rewrites effects

Copying each version 1 command into its version 2 form looked enough. But edges hold snapshots at different indexes, and replay the rest. In version 1, publishing a
name again did nothing. If that ever comes to move the release time, an edge that replays the entry and one whose snapshot covers it would disagree. So the migration
works out what each publish did, by version 1's rules, and writes that, or a blank entry. Entries under the snapshot have no known state before them, and are dropped.
The test opens records that the version 1 code wrote, with and without their snapshot, and wants the same catalogue.
