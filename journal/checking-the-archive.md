# Checking the archive

This check was made by a reader who wrote none of the code. Real processes ran in network namespaces, on kernel multicast and under downloads. Every command, console event and channel packet was recorded, and checked for
wrong bytes, reused nonces, silence and late keys. Most scenarios revoked a console, withdrew a title, put one off and removed a token key, played their fault, and then asked for all four.
The machine was busy, and each scenario ran once or twice. The first runs were at 9bc4dc3f. Those with finds, and most others on the archive, ran again at b0dedfbe. Later commits are unchecked.

## The promises

| Fault | Verdict | Evidence |
|---|---|---|
| Every machine loses power | Holds, unless the archive is very far | Serving after about 1 s with every voter, 4.4 to 5.7 s with some absent, and 6.9 s with 990,000 bans. With the archive 300 ms away it took 8.4 s, and at 1 s, 21 s |
| Edges are wiped or rolled back, with or without the folder | Holds after finds 1 and 2 | Nothing leaked, and a revoked admin failed in 69 tries. Six rollbacks under three admins broke no promise |
| The archive is lost or rolled back | Holds after find 4, but for find 5 | Rollbacks with and without a power cut needed no command, and a loss needed one |
| One of three sites is lost or cut off, with the leader and the archive | Holds | No console's gap was over 0.3 s, with sites 60 ms apart. In one run beside a build, unicast fell to a fifth of the line. A later run lost 0.1 s |
| 16 of 24 edges die | Holds | Keys, admissions, a release and bans went on, and votes moved. `publish` needs most edges, so it fails, as it does with one of two serving edges down |
| 100,000 seeds | **Does not hold** | 5 of the 100,000 seeds from 880000000 fail. They are in `known_seeds.rs`, and were [mended afterwards](simulating-the-fleet.md#the-long-sweep), which this check did not cover. About 1.4% heal in over 10 s |

No seed then harmed the archive and the disks together, which is where finds 3 to 5 were.

These were clean too: an archive that is down, full, foreign or a bucket, clones of every disk, a minority that goes on, 243 revocations that followed a killed or finished `unrevoke`, pauses, cuts, changes of edges,
and upgrades from the real programs of 0.1 to 0.4, which stopped the fleet for about 6 s. Clones take turns with the real fleet, which serves only in bursts until they are stopped. Rollbacks with memory were played only in the simulation.

## Finds

| | What happened | Now |
|---|---|---|
| 1 | Machines restored from before a move started from the old archive, and served everything banned since | The old place is marked |
| 2 | One host had a copy of the archive's folder. As the leader it confirmed bans there, which a rollback then lost | Most voters must find an entry in their archives |
| 3 | A plain `seed-archive` overwrote the folder's copy, which alone had four confirmed bans | It refuses, and keeps a copy that it gives up |
| 4 | A wiped voter filled itself from a stale one, and then counted toward seeding | It does not count |
| 5 | One voter missed the bans, another was wiped, and the archive was rolled back. Those two served without the bans until the third returned, and a publish was lost | A stated limit, although most voters had kept their copies |
| 6 | Damaged marks of epochs made a new leader dissolve a healthy group | Marks are sealed |
| 7 | With the archive 1 s away, a cold start took a minute or more | 21 s |
| 8 | With 16 of 24 edges dead, `certificate revoke` failed, and `status` advised removing edges that had no vote | Mended |
| 9 | An archive that was rolled back to before a seeding stopped the next cold start, where the manual promised no command. That ended the only run of mixed faults of the archive under three admins | The manual says so |

Two misleading errors were mended, and `seed-archive` now waits for the edges. One weakness was only read in the code: if most voters' wall clocks jump ahead by 10 s while the archive is down, they leave their group and can't start another.

## The replaced tests

Each test of 44384a4e that changed was read as a difference. Those that went were matched by name and by fault, and the doubtful ones were read. Six checks had been lost. They are back, and pass:

- A leader that loses its followers in turn stands down before another leads.
- A leader keeps its term when an edge that it could not reach returns.
- An edge that misses a grant has stopped when the command returns, as for a ban.
- Edges that restart take no time from a paused one. Five cases had become one, and are now eight.
- An edge is given another's disk.
- An admin's folder of another fleet is refused, now by `migrate`.

The test of an edge that stops at an entry which it can't read now covers only the chain, and not the edge's status. A copy that is damaged while its edge runs is mended only at the next start.

## Tokens, misses and own files

Tokens by header and by file, four refused renewals on one connection, three caches on a store for one title, and a full disk beside a paused title all behaved as documented. [A title's own rows](own-files.md#a-titles-own-rows) no longer go on a guess.

Seed 7001031 of `mixed` shows a wrong refusal, which was a known issue. `Token::note_cause` keeps the first token that is refused, which may be a damaged renewal. Preferring an older, untried token should mend it, and was not tried.
Seeds 7001391 and 7002436 never completed. [Both kinds are now mended](whose-token.md#a-revocation-that-was-hidden).

One difference is open. Of 400 random ranges beside a whole download, on a line of 8 Mbit/s while an edge died, 5 and then 1 got the documented 503 for a late first byte. Version 0.4 gave none in two runs. The load differed, so it may be no regression.

Two other alarms were within the promises. An expired token's channel ran for 20.1 s, against the scenario's 19 s and the promised 25 s. A key that seemed late had come before the ban, and was only told again when its layer was joined again.
