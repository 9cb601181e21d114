# The independent audit

The lab judges the product with code that shares its packet format, its idea of a key and its authors' blind spots. So
`audit/` was written in Python from the docs alone, without reading the Rust. `docs/internals/packets.md` was enough: the first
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

## Later runs of wire version 1

Each ran all the fixed mixes and both drills once. None showed a wrong byte, a reused nonce or a late lockout.

| Build | Result | Longest silence (limit 10 s) |
|---|---|---|
| 365c1ff | **Failed**: 11 of 80 consoles in `starved` and 1 of 40 in `lossy` were silent too long | 17.0 s |
| 16d3b74, at a load average of 1,040 | **Failed**: in `many-down` a member waited 1.58 s for a channel. The guess that all its members were on frozen edges could not be reproduced. Since fee721d a standby carries a channel even with no known members | |
| 145248a | Clean | 6.88 s |
| d5a402d | Clean | 7.32 s |

## Wire version 2

The fixed mixes predate token buckets, rival downloads and the map of links. So `auditor/mix.py` now draws homes and faults at
random, with those among them. It found the worst fault below, which no fixed mix showed.

| Found by | What happened | Now |
|---|---|---|
| 11 of the first 72 random mixes, on c80ed58 | Where many homes had a BBR download, the fleet blamed their loss on the backbone, which dropped nothing, and cut it to 1%. Up to 52 of 54 consoles had not completed after 480 s, on lines that need 100 s at most. A unit test had covered this until its input was lowered from 5% loss to 1% | Fixed in eb20571, and the test is back at 5% |
| `no-quorum`, `last-edge`, `split` | When edges lost their majority, every channel stopped after 0.45 s, though the manual has them run until the lease ends | Fixed in de59ff9. The check `channels-dropped` was added |
| `overload.toml` | Those first in reached a stretch of 2.20, against a bound of 1.45 | Fixed |
| `implosion.toml`, on two machines of 8 cores | 04b9fb1 ran them out of CPU and broke promise 3. That looked like too small a test bed, until 400fe04 passed on the same two: p99 1.20, and 4.5 s of consoles' CPU a gigabyte, against 8.9 | Fixed by 0c72f04 |
| `many-down` | Seven edges return, and 6 s later seven others freeze. A member's sender, standby, three reserves and own edge can all be among them. The channel resumes in 0.6 s, from an edge that the member has not joined for, so the member waits 1.2 to 2.0 s. With eight sources it was 0.5 s | Mostly fixed, by [better reserves](senders-of-a-title.md#seven-edges-at-once): 18 of 19 runs are within the second, and one had 1.35 s |
| Simulation, seed 18474 | A console that was frozen for 2.5 s began its count of silence again, and passed 10 s in two parts | Fixed |
| Simulation, seeds 14984 and 18347 | The last edge says `NoQuorum`, and under light loss the console gets no handshake through for 10 s | These seeds pass, and so does 17939 below. [Later sweeps](fault-seeds.md) found more |
| Simulation, seeds 12561, 15879 and 16217 | On a line that caps multicast, the console takes the cap for the line's rate, and crawls | These seeds pass, but a [later one](fault-seeds.md#what-is-left) did the same |

Three alarms were the checkers' own faults:

- **Overlapping isolations.** The audit let the latest undo the others. In the lab each makes a side of its own, so an edge that
  was still cut off seemed to double a channel's rate.
- **Packets opened after lockout.** The lab's rows count any block that a member gets as an opened packet. When channels stopped early
  and unicast went on, that looked like a key too many. The limit is then the time at which the keys were due to end.
- **Limits in the simulation**, seeds 12778 and 16221. It learnt of a closed session one step after the edge had given its place away.

## Tokens, certificates, restores and the SDK

The lab has no tokens that expire, no certificates to renew and no C library, so `sdk_drill.py` tries those with real clients. The first drill uses
`tidecast up`, whose edges can't be cut off from each other and whose network the C library can't use. So this one uses the kernel's network, in a namespace.
It found no fault in the product. To see that it can fail, it was run through two wrappers of the program:

| The wrapper | What the drill reported |
|---|---|
| Confirms revocations and removals without making them, and changes four bytes of a title | 62 `served-while-banned`, 27 `revoked-admin-obeyed`, 24 `wrong-byte` and 12 `wrong-copy` |
| Deletes the record of changes before `restore` | 27 `served-while-banned` |

The old mix `blackout` did find a regression. A fleet whose disks are all old is now held, and the lab had no operator to resume it, so 71 of 80 consoles
were refused until the time limit. Since accd821 the lab resumes the fleet. The mix was not changed.

## Coded channels

The audit's code for rows follows `docs/internals/code.md` alone, and matched its vectors and the first capture with no correction. The code for frames and tags is less independent:
I wrote it after reading the Rust, and then compared it with `docs/internals/packets.md`, which lacked nothing.

Solving for 16 KiB rows in Python would take minutes. But the code only XORs, and a CRC is linear, so the audit solves for each symbol's CRC-32, by plain Gaussian elimination. That
catches accidents, which is its job. A coded stream can't be checked without its object, so `--capture` now keeps the objects.

**Can the checks fail?** Besides the breaches planted in made-up records, I built the product with its check of precoded rows and its check of tags both turned off.

| Run of that build | The lab | The audit |
|---|---|---|
| `rot`: precoded rows rot under two overlapping senders | 320 reused nonces, 12,600 wrong offsets, 25,119 bad rows | The same 320, and 2,510 wrong symbols |
| `clocks`: a forger at 5% | 27,648 bad rows | `bad-row` for all 24 consoles |

Even then no wrong byte reached an application.

**It found one fault in the product.** In `blackout`, a fleet restored from old disks went from key sequence 11 back to 4. That was harmless on a carousel, and the audit excused it. But rows now follow
from the sequence, so the channels sent the same rows again, under chain keys that were already public. Two of 80 consoles received 35 MB each of a 19 MB title and did not finish.
Sequences now jump ahead after any gap, and the excuse is gone from the audit.

**Bounds that changed.** Keys now come 15 s before their epoch, so the audit's bounds on a lease and on lockout with a quorum went from 19 s to 25 s. The promise's 30 s is unchanged.
"Double rate" can't be told from a layer that starts, so that check now looks for two edges that send side by side for 3 s. The tests of parity, proofs, companions and FIN went with those formats,
and those of rows, tags, disclosed keys, clocks and restores replace them.

## The latest full run

These were release builds. Scenarios ran five or six at a time on a machine of 8 cores that did nothing else. No run showed a reused nonce, a wrong symbol, tag or byte, an accepted forgery or a leaked secret.

| Build | What | Result |
|---|---|---|
| 6afcc79 | The 22 fixed mixes, `extra/fleet-restart`, two random mixes and both command-line drills | Clean. Lockout on the wire took at most 24.3 s |
| 2c23ca2, or just before | Both SDK drills, and the drill of relays | Clean |
| 21fc010, with the new rate controller | The same as the first row | 26 of 27 were clean. **`queue` broke promise 3**: one console was silent for 11.5 s |
| 5f167ad less its last change, on 6 cores beside builds and tests | The 22 fixed mixes, two random mixes, both command-line drills and the drill of relays | 23 of 27 were clean. **`many-down` broke promise 3** with 28.9 s, and left 23 unfinished. In `frozen` a lockout took 27.8 s (bound 27), and in `long-night` an edge sent 2.005 s after it went down (bound 2). The drill of relays took an edge's check of its cache for a ticket |
| e3a1a30, with the drill mended | Those four, with three small scenarios beside them | Clean. `many-down` had 1.9 s of silence. Load is the likely cause of the first results, but that was not shown. The SDK drills were not run |
| Before the controller of 21fc010 | `failover`, `rotation` and `overload`, on three seeds each | Exit 0. One `failover` and one `rotation` that shared the machine **broke promise 3**, with waits of 12 and 15 s to decode. Each passed alone |
| 6afcc79 | `implosion` | **Broke promise 3**, with waits of up to 77 s to decode. Its consoles need 1,200 s of CPU, which 8 cores don't have in the time. 02b85f4 fails there too, and leaves half of them unfinished |
| 2c23ca2, or just before | `implosion` with 2,000 consoles, on three seeds | Exit 0 |

## The first run on coded channels

This was spread over several commits up to b2e29f0 (and a few later for `relays`), in the dev profile, on a machine of 32 cores that others kept at a load average of 40 to 600. So its stretches mean little.
No run showed a reused nonce, a wrong symbol, tag or byte, an accepted forgery or a leaked secret.

| What | Result |
|---|---|
| The 22 fixed mixes | Clean in their last runs. Four failed at first, as below |
| Random mixes 1 to 10; both command-line drills; both SDK drills | Clean |
| Worst figures in the clean runs | Silence 8.87 s in `queue` (limit 10). Gap at a failover 0.77 s (1). Lockout on the wire 26.44 s (25, and 2 to commit). Senders of one key 18 ms apart (150) |
| `blackout`, first run | **Failed**, by the fault above |
| `crash-loop`, first run | **Failed**: lockout on the wire took 27.18 s, for a revocation just after an edge was killed. The lab itself played events 0.9 s late. A run under less load was clean, but only 3 s of the promise's 30 were left |
| `last-edge`, `many-down`, first runs | Their 12 and 15 edges did not all come up within 180 s, with seven runs at once at a load average of several hundred |
| `failover`, captured, on four shared cores | **Broke promise 3**: 43 of 400 consoles waited over 10 s, and up to 18 s, [for the host to decode](lab-on-coded-channels.md#memory-what-i-missed). Its packets were clean |
| `failover`, `rotation` and `overload` at 297e421, uncaptured, on idle machines of 8 cores | Exit 0 |

`implosion` was not audited. For a console that gets everything by unicast, from an edge or a relay, the lab does not time the lockout. Only the drills do, and they have no relay.

## The last full run on the carousel

This was on 45b24fe. Scenarios ran on machines of 8 cores, and the SDK drills and the simulation on one of 32. Over 11 million packets showed no reused nonce,
wrong byte, leaked secret or late lockout.

| What | Result |
|---|---|
| 19 fixed mixes, and both command-line drills | Clean |
| Worst figures in those | Silence 9.95 s in `queue` (limit 10), and 8.02 s elsewhere. Gap at a failover 0.67 s (1). Lockout on the wire 19.15 s in `frozen` (19, and the time to commit) |
| Both SDK drills: 972 downloads, 375 HTTP requests and 19 faults | Clean. The longest silence was 2.96 s |
| Random mixes 401 to 412 | **One failed.** In 402, 13 of 70 consoles had not completed after 480 s |
| `failover`, `rotation` and `overload`, first run | **All three missed bounds on stretch**, and kept every promise. Their machine was short of CPU |
| The same three, each on another machine | Clean, with every expectation met. p99 stretch was 1.21 in `failover` |
| Simulation: `faults --seed 300000 --count 10000` | **Two broke promise 3** |
| Simulation: 200 seeds of `hostile` from 300000 | **One failed.** In 300144 the mean console took 18.9 s with hostile members, and 14.6 s without. That seed passes on b8f56a3 |
| Simulation: 20 seeds of `large` from 300000 | All passed |

`implosion` and the scenarios of `extra/` were not part of it.

- **Mix 402** is slow, not stalled. All 13 are on lines of 2 to 3 Mbit/s, beside a BBR download and behind a gateway that caps multicast at 1 Mbit/s. The rival took
  68 to 84% of the line, where half is the aim, and they had 75 to 96% of their bytes. On b8f56a3, on a busier machine, 36 did not complete.
- **The first machine** lost half its CPU time to its hypervisor, as `top` showed during `rotation`. p99 stretch was 1.84 in `failover` (bound 1.5), 2.32 for the homes in
  `rotation` (1.5), where 4 consoles did not complete, and 1.69 for the early crowd of `overload` (1.45). That capture of `rotation` was not audited to the end, so its
  promises rest on the lab's own checks. With no capture, on the machine of 32 cores, `failover` had 1.21, and so did the early crowd.
- **Seed 305060** is the [known limit](fault-seeds.md#what-is-left): a console's edge freezes on a line that has just begun to lose a fifth of its packets, and none of its nine probes is answered.
- **Seed 304365** has a fifth of packets lost, every edge frozen for 3 s, and then the console killed. Its wait ran out during the new process's handshake. Both seeds fail on b8f56a3 too.
- **`queue`** has no margin on promise 3. An earlier run, on b8f56a3, had 9.17 s.

One change to the sender followed, in 2e699fd. On that build `short`, `homes`, `one-street`, `many-down`, `split`, `no-quorum`, `queue` and `lossy` were clean.
Of 2,000 `faults` seeds from 310000, **311819 broke promise 3**, under bursts that lose a fifth of all packets. It fails on 45b24fe too. So 3 of these 12,000 fresh seeds failed.

## Are the changed tests as strict?

Every test function of 400fe04 was matched by name with today's, and each difference was read. Most are renames. These are the rest.

| Test | Change | Verdict |
|---|---|---|
| `a_whole_restart_does_not_need_every_edge`, and the survey's unit tests | Two of five cases now need `continue-without` | Sound. In those cases one old disk could hide a confirmed change, and the test asserts the wait too. Every old case is still judged |
| `tests/clocks.rs` | A wrong clock had to be outvoted to within 60 s, where it was 5 s | **Weaker. Restored** |
| `a_token_carries_any_identity` | It compared the result with the product's own spelling of the identity | **Weaker. Restored** as a second test, for plainly spelt names |
| `each_service_answers_only_its_own_role` | It no longer sent garbage | **Weaker. Restored** as a test of its own |
| `tests/bursts.rs`, for promise 3 | It looked only for a silence, so any other breach passed | **Too weak. Tightened** |
| `other_downloads_in_every_home_are_not_congestion` | 1% loss, where it was 5% | **Weaker, and it hid a real fault. Restored** |
| `a_pressed_console_looks_for_another_edge_sooner` | Deleted | **Partly lost.** The pace of a late search is tested again, but not the 0.7 s after which it begins |
| The sender's test consoles | They send a sign of life each second | Sound, since real ones report. It left `Unheard` and `Congested` untested, and tests were added |
| The dialer | 5 s to find one edge of 24, where it was 3 s. Up to 9 handshakes a minute with a dead fleet, where it was 1 | Weaker by design: probes have a budget, and may be filtered. It now takes the worst of 200 seeds, and a new test holds the search to promise 3 |
| `consoles_stay_on_channels_with_one_packet_in_ten_forged` | The bound on unicast is on the mean of 24 seeds | Sound. 400fe04 itself broke the old bound on 16 of 48 seeds. The bound on stretch now applies to all 24 |
| Following a link that falls to a fifth | At least 16% of the map's rate from 19 s on, where it was 17% at once | Weaker by design: a swamped link is first emptied. The old bounds apply to a fall to two fifths |
| Room for parity in a block | 18 symbols, where it was a quarter of the block | Weaker by design: packets may be as small as 1,280 bytes, and companions carry heavy parity |
| `a_short_tail_that_falls_in_step_with_batches_is_not_trusted` | The error must exceed 8%, where it was 10% | A little weaker. The search still probes on at either figure |
| `a_shared_burst_is_mended_in_full_and_lasting_loss_only_up_to_the_limit` | Lasting loss draws one second's packets more repair | As exact, for a limit that was raised by design. It also gained a case |
| The simulation's check of limits | `Unheard` and `Congested` don't end a session | Stricter, since the session still counts |
| The simulation's check of silence | Those two refusals count as answers | Sound. The promise allows any explicit refusal, each comes from an edge, and completion is still checked |
| `wants_another_edge` | It replaces a check for hanging up | As strict: the same window of 6 to 8 s |
| The edge swap, the drain's health check, the full disk, taking an edge out, restarting at once | More is asserted, or sooner | Stricter |
| The fourth companion | Counts, ranges and the recorded hash | As strict. The audit recomputes the new parity from the manual |
| 33 tests whose names are gone | Besides those above, they are renamed, or tested the old rate control, rationing and `MC_INTEGRITY` | Sound, as their code is gone. The test that a slight change in the crowds leaves the open tiers as they are was lost. It is restored, with a margin in the allocator to meet it |

The same was done for the tests of a1aa80b against those of 45b24fe, with their helpers and the simulation's checks. The standard scenarios are unchanged.

| Test | Change | Verdict |
|---|---|---|
| `a_full_fleet_stays_busy_and_those_who_wait_cost_it_little` | After it failed, its latecomer was compared with itself on an idle fleet, and no longer with the first console | **Weaker, and it hid a real fault**: a console tested its leaves one turn late, which the old comparison caught and the new one passed. **Restored**, so both comparisons apply. It gives 1.005 at worst, against 1.05 |
| `short_pauses_add_up` | After it failed, it allowed a second jump | The old test was wrong. A separate model gives jumps at 4.0 and 8.1 s, with four real pauses between them, and a jump only makes an edge ask for the time. **Tightened**: jumps must be three pauses apart |
| `trains_are_limited_to_a_proven_address_…` | It lost its case of another address, as that check moved to the server | **Weaker**: with the server's check removed, the sender's tests still passed. **Restored** as `no_train_goes_to_an_address_that_the_console_only_claims`, which then fails |
| `a_console_with_any_clock_accepts_the_fleet` | Certificates now expire | As strict. It pins the last second, and keeps both old cases for a certificate that never expires |
| The fleet tests' `restore` | It also deletes the counter of writes | Sound. The old tests keep their unnoticed rollback, and new ones cover the hold |
| `a_larger_crowd_gets_more_but_a_small_one_is_not_starved` | A link of 60 Mbit/s, where it was 100 | Changed by design. The old input is pinned in a new test, where all three crowds get the same |
| Three assertions that an empty file is refused | Deleted | Sound. An empty file is now a title, with a test of its own |
| `a_fleet_and_a_partial_download_of_version_1_open_whole` | The old token is accepted, and then revoked | Stricter |
| `three_lines_of_tiers_bring_every_segment_round_…` | The number of blocks is computed | As strict. The bound is still the fastest download's time |
| The rate controller's test lines | They send a train's head at once | Sound, as edges now do. No bound changed |
| `retries_add_nothing_to_the_log`, and the mending of a partial file | One counts a new command too, and the other runs twice | As strict, or stricter |
| `members_keep_their_speed_while_…`, the restart of every edge, the edge swap, a file that can't be published | A tighter bound on load, or more assertions | Stricter |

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

The consoles' event logs are not in a run's folder, and the capture doesn't show members. So silences, and the time of a revoked
console's last opened packet, are taken from the lab's rows. Only the wire, and the SDK drill's own clients, are checked from raw evidence.
