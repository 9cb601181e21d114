# A million revocations

## The problem

The catalogue is immutable, and each entry in the log makes a new one. Its revoked consoles were a `BTreeSet` behind an `Arc`, so an entry that changed them copied
them all, on every edge. That went unnoticed until `revoke --file` made long lists easy. A list goes in batches of 16,384, so loading one was quadratic. The old copy was
also freed by whichever thread let go of it last, and that can be one that serves consoles.

## Options

| Option | Verdict |
|---|---|
| Larger batches | Not built. One revocation would still copy a million, and large entries hold up key epochs |
| One set behind a lock, outside the catalogue | Not built. Keys and revocations must come from the same prefix of the log, and every hello would take the lock |
| A persistent set, whose copies share their chunks | Kept, from `immutable-chunkmap`. It is stored as the same sequence, so snapshots did not change |

The command sorts its list, so a batch touches few chunks.

## Figures

Three edges on one overloaded machine had 1,000,000 identities. Each row is one run, and CPU time is steadier there than the clock.

| | Revoke all: s, and the busiest edge's CPU | Undo all | An edge's peak memory after revoking, MB |
|---|---|---|---|
| Copying, test build | 35, 20.1 | 42, 38.0 | 502 |
| Sharing, test build, beside a run of tests | 39, 7.8 | 12, 5.8 | 207 |
| Sharing, release build | 21, 5.3 | 12, 3.9 | 179 |
| Version 0.1, through `xargs -P 8` | 60, 17.1 | It can't | 581 |

Revoking one console waits for a key epoch in all of them, and took 0.1 to 7.6 s. What is left for a long list is 62 batches that are confirmed one after
another. `unrevoke` still reads the whole list to undo one entry, which takes 1.2 s.
