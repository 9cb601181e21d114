# Migrating to the archive

## The problem

Fleets of 0.1 to 0.4 keep their catalogue in a Raft log on each edge. It must become entry 1 of an archive, with each title's secret, so that partial downloads stay good, and with no ban lost.

## Options

| Option | Verdict |
|---|---|
| Ask the running old fleet | Its admin calls never give a title's secret, and there are several protocols to keep. |
| Add `export` to 0.4 | Operators would upgrade twice, and older fleets more often. |
| Each new edge converts its own log | An edge would write entry 1, which is how a second fleet is founded. It also can't see the record. |
| **One command reads copies of most edges' logs** | Chosen. It needs no old protocol, and can refuse before it writes. It costs a stop and one copied file for each edge. |

The newest log of a majority is replayed to its end, as its next leader would have done. That must have every mark in the record and in any witness file here, and must not be held.

I expected to replay only the edits. But an old log holds refused commands too, and 0.4 refused some by its ledger of bans, so the old state machine had to come along, less its advice to the operator.

Old epoch numbers followed the wall clock in seconds, and leapt by up to 4 × 2^20 after a rollback. New ones start that far above both the logs and the clock. I first read the old rule as tens of seconds, which would have left no margin.

An archive that has this fleet's history already is refused, or a folder from before the upgrade would begin a history without the later bans. The exception is a lone entry 1 with the same catalogue, which is a migration that was cut short.

## Measured

`crates/tidecast/tests/fixtures/upgrade-from` ran once for each of the four released programs, with three edges on loopback and a debug build. Each fleet was ready 4 s after it was stopped, of which 3 s is the check
that no edge answers. Downloads by 0.3 and 0.4 went on by themselves. Those of 0.1 and 0.2 resumed with the new program. `up` migrated each release's folder with no other step.
