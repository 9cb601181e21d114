# Generations as long runs

## The problem

Span `s` was in generation `s mod G`. So a decode wrote 48 pieces from all over the file, which cost a hard disk as much in seeks as in writing. No part of a folder's title could be unpacked until nearly all generations were decoded.
[An earlier entry](decode-speed.md#strided-or-consecutive-generations) chose strides, for the sake of `--reuse`, and had measured no hard disk.

## The design

The layout has one more number, the spans in a run. Generations keep their sizes and take runs in turn, so 1 is the old dealing, and a generation's whole share makes each one run.

| Title | Run | Why |
|---|---|---|
| A part of a build | The whole share | It is unpacked as it is decoded, and has no old version at the same offsets |
| A file of over 1 GB | The whole share | It has parts, so a changed run costs at most the part that it is in |
| A shorter file | 1 | It has one channel. With long runs, an old version that lacked one generation would save nothing |

The first version gave every title long runs. That made a hotfix of 5% of a short file take as long as the whole file, by the arithmetic of the earlier entry.

Runs of 8 MiB would keep more of the reuse in long files. These are simulated medians of three drives, for 48 GB on a hard disk:

| Run | 300 Mbit/s | 300, on steps | 940 |
|---|---|---|---|
| 48 spans | 1.54 | 1.70 | 3.39 |
| 8 spans | 1.57 | 1.77 | 3.49 |

Every download would pay that, and few reuse anything, so whole runs stay. The number can change for later titles with no new format.

## What the number must key

Two titles may have one object, and the same row of the same generation then has other bytes in each.

| Place | How | What would go wrong otherwise |
|---|---|---|
| The descriptor | After a label, and left out when it is 1 | Two contents under one nonce |
| The reference digest | With the start of every run | A build that dealt differently would send |
| The precoded file's name | `precoded-1-runs-R` | One title's rows would be sent for the other |
| Each row's check, and the row that a sealer takes | With its place | A copied or renamed file would do the same |
| The scratch header and its rows' checksums, and the C library's rows | In spare bits that were zero | A resume would spoil every generation |

A run of 1 adds nothing to any of these, so what 0.6 stored stays valid.

`Layout::stored` drops the number, as it drops the MTU. Sinks, tickets, relays' stores and HTTPS paths therefore need not know of it. An edge keeps one copy of the blocks, with a set of precoded rows for each length in use, and deletes a set when its last title is withdrawn.
Making the number part of a copy's identity would have been less code in the store. But the publisher would have had to learn it first, and a second title would have been uploaded and stored again.

## Version 0.6

It skips fields that it does not know, so it would decode with the wrong dealing and fail every proof. A hello now says that it knows runs. One that does not is offered an empty plan for such a title, which has always meant unicast only.
A refusal would have been plainer, but would stop a console that can finish. An edge gives a title long runs only once the fleet's [format](agreeing-on-a-format.md) has risen.
`tests/regressions/upgrades/both-layouts-of-one-object.py` plays all of that with the real 0.6.

## Unicast beside a channel

Blocks were fetched in order, and strides spread those evenly by themselves. With long runs, blocks in order would complete the first generations and shorten no channel. So a console that has heard a channel now takes a span of each generation in turn. One that never has keeps the order, which suits its disk and an install.

## What went wrong

The lab passes layouts between its processes in a format that has no names for fields. A field that is left out at its default broke every run there, and no test of the wire or the simulation showed it.
