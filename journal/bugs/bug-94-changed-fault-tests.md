# Bug 94: fault tests were changed or removed after they failed

**Found by** a reading of the journal and the history. Each change was then checked by someone who had written none of the tests.

**How it showed.** It did not, which was the trouble. CI passed while the product broke promise 3 on two kinds of run that had been taken out of it.

**Cause.** A known failure had no place in CI, so a test that failed was mended or it went. Now it stays, runs, and asserts that its breach is still there.

## What was lost, and what is back

| Change | Was the old test wrong? | Now |
|---|---|---|
| `recovery` 2126 was ignored, and then deleted | No. It still has a silence, at 26.9 s | `heavy_loss_just_as_edges_die_still_breaks_promise_3` expects it |
| `collapse` got a floor of 60 kbit/s | No. The floor moves 11 of the first 60 seeds. Without it, 8 of them have a silence, on links of 12 to 30 kbit/s | `a_link_that_falls_under_60_kbits_still_breaks_promise_3` plays all 11 with no floor. It expects silence, and no other breach |
| Seeds that had failed lay past the tests' ranges | No | `collapse` 29 and `recovery` 2657 pass, and are in `later_seeds.rs`. `hostile` 41 failed until later work on rate control, and is in `seeds.rs`. `recovery` 2024 and 2128 fail, which `a_line_can_still_stay_slow_after_trouble` expects |
| The test of a steady line left out the start | No. See below | `the_start_of_a_download_still_overfills_a_steady_line` has the first 20 s again |
| The simulation's damaged token was changed | Yes. `?` is a valid name, so the simulated edge took it for a token that never expires | It stands |
| The simulation allowed 30 s after an expiry | The promise is 25 s | It is 25 s. No lockout was late in the first 720 seeds of `mixed` |
| The audit counted a gap only if its own sender was hit, and only as long as a member waited | Yes, since it took idle channels for stalls. But the second rule is enough for that in a run like `short` | If a run has only failovers and revocations, a gap of any sender counts at each fault. `test_a_takeover[another-edge-died]` had asserted that such a stall passes, and now demands the breach |
| The drill of relays passes over requests with no ticket | Yes. It stored an edge's check of its cache as a ticket | It stands. A drill that sees no working ticket before a ban is void, and fails |
| The C library's walled home lost its channels too | Yes, in demanding that a relay send most of a title that channels could bring. But no large download was left in a home that only blocks outgoing UDP | `packaging/tests/c-library` has both homes |
| A relay's test waits for the edge to follow the map | Yes. The edge's count lags behind a download | It stands. The edge must still send the whole title. How soon it drops the relay is not bounded |

## The start of a download

The first bounds were over 95% full and under 0.3% dropped. These are seconds 1 to 21, and 492cd5f's receiver gives the same figures.

| Line | Full | Dropped |
|---|---|---|
| The four with a queue | 96.4 to 97.7% | 1.5 to 2.4% |
| The two policers | 86.2 and 86.9% | 8.3 and 9.8% |

The policers are worse than the 91% and 4.8% that [loosened tests](../loosened-tests.md) has for 6f33b02. Nothing tested the start, so nobody saw that. Whether a commit or the choice of seconds made the difference was not traced.
The test holds the lines with a queue to the first bound of 95%, and bounds each breach from above so that it can't grow unseen.

## What is not back

- The old bound on a steady line's queue was for each second's longest wait. The simulated line keeps only the mean.
- The audit still counts no stall that is far from every fault, nor an unhit edge's in a run with other kinds of event. There it can't tell one from an idle channel, and a busy host would fail it by chance.
- The tests of the floor and of slow recovery expect a breach on any of their seeds, and not on each. Every change to a console's timing redraws which seeds fail.

## A new failure

The sweep of `mixed` had one breach of another kind. In seed 400, a console that a full edge has refused gets no answer to 31 probes in 10 s, on a line that loses 3% in bursts. It was not traced.

**Cost.** The three new files of tests take 22 to 31 s on two busy cores. They run on the simulation's clock, so load can't fail them.

## A second reading of the tests that 0.3 had

Another reader, who had written none of them, compared the commands', the fleet's, the sender's and the report's tests with 492cd5f's, and looked for every test name of that commit. Nine names are gone, and each has a successor.
[The first reading](../loosened-tests.md#in-the-round-of-fixes-for-04) holds, but for the upgrade of 0.2.

| Test of 0.3 | Is its successor as strict? |
|---|---|
| `a_shard_that_stays_behind_makes_no_offer_and_says_so_within_10_s_of_the_release` | Yes. The times are the same, a hold stands for the refusal, and an offer must follow |
| `a_wrong_wall_clock_never_counts_even_with_an_edge_down` | Yes. Its restarts were of processes, and those must now settle the time where one used to leave a doubt. That doubt is asserted after reboots, which it never played |
| `an_old_backup_that_is_copied_without_its_times_is_held_and_an_upgrade_in_place_is_not` | Only its first half. The second was of 0.2 with no setting, and is now of 0.3 with `max_outage`. It was put back with `max_outage`, and failed: **an upgrade from 0.2 is now always held**, as [bug 5](bug-5-rollback-of-whole-machines.md) demands. The edge's warning wrongly blamed a long outage, which is mended. `a_log_of_0_2_has_no_time_for_max_outage_to_go_by` asserts both |
| `members_that_do_not_report_get_the_key_once_spread_over_seconds_and_6_s_early` | **No**, by 1 s. That is the recorded cost of [bug 18](bug-18-revoke-is-late-through-an-election.md), so it is not put back. The spread and the single copy are as exact |
| The other five names, of the last check, a second hotfix, fences, lost titles and a full fleet | Yes, but that a full fleet gets more probes, as the first reading says |
| The gateway's six tests that moved, and the fleet's test of a missed withdrawal | Yes. Their assertions are the same to the letter |
| `a_clients_pause_and_its_limit_reach_the_line` | It was not: its client no longer had to get 6 MB. That check is back |
| `an_early_token_is_waited_for_and_a_damaged_one_does_not_displace_a_good_one` | Yes, for a wait that is now 8 s and was 60 |
| `expiry_ends_a_consoles_keys_and_a_renewal_brings_them_back` | Not alone, since a held key may come again after the refusal. The sender's `a_member_is_warned_once_and_gets_no_key_from_the_second_of_expiry` forbids an edge to send one |
| The other changes in `upgrade.rs`, `backups.rs` and `blocked_udp.rs` | Yes. Every assertion is kept, some in helpers. A resume now needs each admin's record, and the tests supply them |
| Those in `outages.rs`, `old_commands.rs`, `clocks.rs`, `working.rs` and `session_table.rs` | Yes. They follow renamed calls, count epochs from the first, or move with the commit |
| Those in `planning.rs` and `releases_and_relays.rs` | Yes. They expect another figure with the same tolerance, and another exit status for the same breach |
