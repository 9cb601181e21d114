# The independent audit

The lab judges the product with code that shares its packet format, its idea of a key and its authors' blind spots. So
`audit/` was written in Python from the docs alone, without reading the Rust. `docs/packets.md` was enough: the first
capture opened, and its proofs and parity recomputed, with no correction.

## What it found

Over 50 captured runs and four command-line drills showed no reused nonce, wrong byte, shared secret, leaked secret, lockout
past 30 s or lost confirmation. The first six mixes, and ten drawn at random, piled up ordinary faults and broke no promise.
Breaks came from asking what a single extreme would do. The mixes stay in `audit/scenarios/`, and these are the figures
from when they were written; `audit/run` gives today's.

| Mix | What happened | On a later build |
|---|---|---|
| `last-edge`: 11 of 12 edges down | 6 of 40 consoles silent for over 10 s, up to 15.3 s, though one edge was answering | Passed 4 of 4 |
| `narrow`: the backbone at a twentieth for 22 s | 62 of 80 silent, up to 24.5 s: not even refusals got through. At a fifth, 7.1 s | 24.2 s |
| `lossy`: a third of packets lost, and a sender dead | 3 of 40 silent, up to 14.1 s | 10.3 s, on an overloaded machine |
| `many-down`: 7 of 15 edges down | A channel with members was silent for 22.7 s, though a majority was up. With 11 of 24 paused, 30.5 s | 7.6 s |
| `blackout`: every disk restored from time 0 | Key sequence numbers went from 11 back to 2, and unicast carried 24% of the bytes, against 2.2% with disks kept | 2.2% |
| `many-down`, once | An edge woke from a pause and sent one packet 24 s after its key's epoch | Not seen again |

The last is probably a stop between the check of the lease and the send, which no check in the sender can close. The
packet is the right one for its number, but a console revoked during the pause could open it. Lockout is exact when it is
counted in epochs; counted in seconds, it has this exception. The lab's own checks don't look at when a key is used.

`up` also gave its edges ports from the ephemeral range, and on a busy machine one restart found its port taken. The drill
now starts such an edge again, and counts any other death as a crash.

Two mixes ended in refusals that are right, so they were not kept: half of every edge's copy rotten, so that some blocks were
nowhere, and a majority of clocks 1,000 hours ahead, which expires tokens.

The standard `failover` and `rotation` were audited clean. `implosion` and `overload` were played together, which swamped
the machine, so both were stopped and void. Their packets and keys were clean; their timing was not audited.

## The repeat on 365c1ff

A second checker, who had not read the Rust either, ran `audit/run` once, with nothing changed. **It failed: `lossy` and
`starved` broke promise 3.** The other 13 mixes, both drills and the audit's own tests were clean, and no run was void. No
other check found a breach, and no console was left unfinished. The longest lockout was 18.3 s.

| Mix | Result | Longest silence (limit 10 s) | Longest channel gap |
|---|---|---|---|
| `starved` | **11 of 80 consoles silent too long** | **17.0 s** | 1.7 s |
| `lossy` | **1 of 40 silent too long** | **10.5 s** | 0.44 s |
| `narrow` | Clean | 6.6 s | 1.8 s |
| `last-edge` | Clean | 4.7 s | 7.7 s, with no majority for part of the run |
| `many-down` | Clean | 3.2 s | 0.53 s |

Both failures lose a third of some lines' packets while a sender dies, and `starved` also shrinks the backbone. It had
[passed at 9.75 s](congested-links.md) on an earlier build; one run of each can't tell a regression from chance. The gaps
are the report's, and of these mixes only `many-down` bounds that figure.

Captures of the standard `smoke`, `failover`, `rotation`, `overload` and `implosion` were all clean, timing included: 2.5
million packets, silences of at most 5.1 s, failovers within 0.49 s and lockouts within 13.6 s. They kept no files. In
`implosion`, 4.3% of the proof and parity symbols were not recomputed.

## The run on 16d3b74

A third checker added the checks that `events.jsonl` allows, three mixes (`far-and-lossy`, `crash-loop`, `one-street`) and
the drill's 12 downloads by one identity, and ran everything once, at a load average of up to 1,040 on 32 cores. **`many-down`
failed.** The other 17 mixes, `lossy` and `starved` among them, and both drills were clean. With a quorum, the longest
lockout on the wire was 18.99 s, against a documented 19.

In `many-down`, seven edges froze and one channel was silent for 3.29 s, of which a member waited 1.58 s. The 11 others resumed
within 0.58 s, so load is a poor explanation. The first guess was that all its members were on frozen edges. Four consoles
on five edges, with two edges frozen six times, did not bear that out: no takeover took over 0.52 s.

Two runs of `short` on 52c0912, on cores that were deliberately swamped, failed in earnest. In one, an evicted console was
joined without a key at a switch. In the other, every channel stalled for about 2 s, and a revocation took 17.7 s to confirm.

## The run on 145248a

Everything was run once more, with no mix changed, at a load average of 25 to 40 on 32 cores. **All 18 mixes, both drills and
the audit's own tests were clean**, and so were captures of the standard `failover` and `rotation`: 2.4 million packets in
all, and no void run.

| Worst case | In the mixes | `failover` | `rotation` | Limit |
|---|---|---|---|---|
| Silence | 6.88 s in `lossy`; 6.63 in `one-street`, 6.58 in `starved` | 2.36 s | 4.36 s | 10 s |
| Gap at a failover | 0.52 s; 0.51 in `many-down` | 0.42 s | 0.43 s | 1 s |
| Lockout on the wire, with a quorum | 18.95 s in `starved` | | 13.73 s | 19 s |

A standby now carries a dead sender's channel even with no known members (fee721d). One clean `many-down` does not prove that
this was the cause of its failure: the mix had passed before, and this machine was far less loaded.

Several mixes took more by unicast than on 16d3b74: 13.6% for 5.3% in `long-night`, and 10.5% for 3.3% in `one-street`. No mix
failed for it. d5a402d, which came after the build, keeps cheap unicast for titles with few takers, and was not in this run.

## The run on d5a402d

`audit/run` was run once on that fix, with no mix changed, at a load average of up to 21 on 32 cores that a 5,000-console
scenario shared. **All 18 mixes, both drills and the audit's own tests were clean**: 1.4 million packets, and no void run.
The standard scenarios were not captured again. From there to e008b84, only docs and `tidecast-sim` change, and no other crate
depends on that one.

| Worst case | On d5a402d | On 145248a | Limit |
|---|---|---|---|
| Silence | 7.32 s in `one-street`; 7.18 in `lossy`, 6.81 in `starved` | 6.88 s | 10 s |
| Gap at a failover | 0.53 s in `bounce`; 0.50 in `many-down` | 0.52 s | 1 s |
| Lockout on the wire, with a quorum | 18.78 s in `one-street` | 18.95 s | 19 s |

Unicast's share fell in 15 mixes: from 13.6% to 6.0% in `long-night`, and from 10.5% to 3.1% in `one-street`. The other three
stayed at 0.2%. The highest is still `far-and-lossy`, at 30%. This is the second clean `many-down` since fee721d, both
at far less load than its failure.

## Is the median of three as strict?

The simulation's hostile trial [went from one run a side to each console's median of three](hostile-members.md#the-check-was-partly-wrong).
To check that, all six runs' times were printed for seeds 0 to 1,999, and each rule applied to them with the same bounds.
7e9ff28 has a real cost that b0dbead mends.

| Rule | Seeds failed on 145248a | On 7e9ff28 |
|---|---|---|
| One honest run against another, 5 ms later | 37, 1841, 1848 | The same |
| Old: one run a side | 1664 | 511, 1664 |
| New: each console's median | None | 511 |
| Every hostile run against the slowest of the three honest ones | None | 511 |

So the old rule was wrong: it fails with no hostile member, and one console's luck tips 1664. The new one catches the real
cost, but is less strict. Besides a cost in one run of three, it misses one that is in every run and hits a different console each
time, since the mean is taken after the medians. The last row's rule has neither hole, and needs no more runs.

Since e008b84 the trial applies both of the last two rules, with the bounds and seeds unchanged, so both holes are closed. The
planted slowdown in `tests/planted.rs` now goes through the trial's own `compare`, and is caught. Two small differences remain:

- **The bound on the mean is a little looser than the last row's.** That row starts from the largest of the three honest runs'
  means. `compare` starts from the mean of each console's slowest time, which is never less. On the recorded times of the 2,000
  seeds, that raises the limit by 0.03% at the median, 2.0% at p99 and 5.3% at most, and changes no verdict on either build.
  The bound on each console is the same.
- **No test needs the new rule by itself.** The planted slowdown is in all three runs, and the test accepts a breach from either
  rule. A cost planted in just one run would show that the new one works.

## Choices

- **Python was fast enough** with one AES call for the mask and one for the packet, and the last good key tried first:
  910,875 packets took 21 s, and 684,927 took 17 s. Nothing needed to be parallel.
- **Parity is recomputed**, not only compared between laps, since an encoder that is wrong everywhere agrees with itself. The
  `blake3` package has no inner nodes, so `tree.py` has the compression function, over all chunks at once with numpy. Parity
  in a slot that sent no STREAM frame can't be placed: usually 2% of it or less.
- **Kept files are optional**, as they take the object's size for each console. Without them, the stream is rebuilt from the
  capture and must hash to its own stream ID. That is 30 bits: enough for accidents.
- **Gaps.** The first rule was that any pause after which another edge went on from the same block is a failover. It flagged
  1.59 s in `homes`, a minute after the last fault, when the fabric's longest gap with members was 0.41 s: the channel had
  been idle. Only pauses that begin at a fault count now. That rule also misses a channel that no standby resumes, which is
  what `many-down` did, so that mix bounds the report's own figure too.
- **Gaps again.** "Within 2 s of a fault" failed 7 of 48 runs of `short` on loaded cores, nearly always for a channel that had
  just gone idle. An idle channel often restarts from the same block, even 7 s later, so that is no sign of a standby. A gap
  now has to start as its own sender is hit. A last member can still leave at that moment, so the gap is also capped at the
  fabric's longest gap with members, which makes the check lean on the lab. Those records' false gaps are gone, and 16 of 16
  new runs were clean. The price: a stall of edges that no event hit is no longer counted.
- **The drill is not checked for linearizability.** Titles and revocations only accumulate, so "confirmed before this command
  began" decides every case, and needs no search.

## What would make it stronger

The consoles' diaries are not in a run's folder, and the capture doesn't show members. So silences, and the time of a revoked
console's last opened packet, are taken from the lab's rows. Only the wire is checked from raw evidence.
