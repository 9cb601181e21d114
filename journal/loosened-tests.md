# Tests that were loosened

## Before 0.2

In each of these commits a test's bound was moved so that a change could land, and the journal did not say so. That hid a worse product
behind a passing suite. The first bounds are the ones to hold, by these tests or by successors as strict.

| Commit | Test | First bound | Loosened to | The change that it came with |
|---|---|---|---|---|
| ad252bc | `a_link_of_three_lines_holds_no_console_back_much` | Worst stretch under 1.35 | 1.5, with channels planned for a wide link | Tiers were opened for the whole of a cut link's estimate |
| 2216c1b | `a_tcp_download_keeps_its_share_of_the_line` | TCP keeps over 0.30 in every home | 0.15 in the worst home, and 0.35 in the median one | None. The test's comment says that a console needs seconds to notice a rival |
| 92417d2 | `it_follows_a_line_that_slows_and_recovers` | On a halved line, drops under 1% of the full rate | 4%. What is received also went from 0.47 to 0.44, and the run from 600 s to 90 s | A full queue was told from loss |

Each loosened figure is something that a home feels: a slower download below a narrow link, a starved neighbour, and loss after a dip.
A bound that no longer holds is a result to record, with the trade that caused it. The tests have all three first bounds again, though the one on TCP still fails at times on a busy machine: see [rate control](rate-control.md#tests-that-were-replaced).

## With coded channels

Every test whose body differs from 02b85f4's, or that is gone, was read by someone who had not changed it. Most follow a renamed call, or went with the carousel,
parity, trains and link estimates. These ask for less than they did:

| Test | Was | Is | Why it stands |
|---|---|---|---|
| The audit's lease, and its lockout with a quorum | 19 s | 25 s | Keys come 6 s earlier, so that consoles ride out the loss of edges. The bound is the design's own sum, 15 s and one epoch, and the promise's 30 s is checked as before. It leaves 5 s for a `revoke` to reach the log, where there were 11 |
| A flood of forgeries, with one for each true packet | Stretch under 2.0 | 2.4 | A line that is half forgeries can't do better than 2.12 on channels. The old bound was met by fleeing to unicast, which is now bounded at 1%. With 20% and 50% the bound is still 2.0 |
| A line of 400 kbit/s | Stretch under 1.19 | 1.19 net of the code's 8 surplus rows, so 1.28 | It is a real loss, of 128 KiB for each generation. That is 7% of this title, and 0.3% of any title over 48 MiB |
| A disk that hangs for a moment holds no channel up | 30 ms, from the first read | 15 ms at first, and then 150 ms | An edge reads far ahead only once a read has waited, so the first longer hang skips some packets. On a fountain that costs consoles the time of the hang and no repair |
| A late transmitter makes up its delay | A stall of 20 ms | 17 ms | Past 20 ms it now skips to the present, which has its own test |
| A console's disk hangs | Awaits a backlog of 32 MiB | 30 MiB | This is what the test waits for, and not a bound. The bound of 80 MB is unchanged |
| A fleet of 0.1 opens | Its edges served at once | They are held, and resumed | An archive is an old backup. That left an upgrade in place untested, so a test of that was added |

The storage tests' allowance for surplus rows had gone from 12 to 24 in c7783ae, with no reason given. It is 12 again.

## With the present controller

`tests/own_line.rs` in the simulation succeeded the old controller's tests. Those of a halved line and of random loss are as strict. That of a steady line is not, because it leaves out the start, where the old controller
measured with trains and this one overshoots. These are its six lines at 6f33b02:

| Seconds | Full, with a bound of 0.95 | Dropped, with a bound of 0.3% |
|---|---|---|
| The first 20, as in 02b85f4 | 0.913 to 0.977 | 1.5 to 4.8% |
| 6 to 60 | 0.989 or more | 0.41 and 0.46% on the two policers, and at most 0.04% elsewhere |
| 10 to 70, as it is now | 0.986 or more | At most 0.04% |

Its bound on the queue is also for the mean of 60 s, where it was for the mean of each second's longest. The old tests of leaves that lose no packet, and of taking the line back from another download, have no successor there.

The test of missing multicast looked for the word "channel" in `get`'s progress, which had come to say "layer", so that check could not fail. It has the present word.

## In the round of fixes for 0.4

Every test whose body or harness differs from 492cd5f's, or that is gone, was read by a checker who had written none of them. The old figures below are from the diff. Most changes follow a
renamed call, add an assertion, or move a test to another file as it was. These change what is asked:

| Test | Was the old one wrong? | Is its successor as strict? |
|---|---|---|
| `a_large_file_is_checked_at_the_end_however_it_was_changed` | Yes. It demanded the skipped read of [bug 41](bugs/bug-41-cut-and-regrown-file-verified.md) | Yes, with a seventh change. Two cuts cost one block more, because the last block is now written before them, and the counts are still exact |
| `a_second_hotfix_costs_only_the_spans_that_either_changed` | Yes. It allowed for the loss of [bug 50](bugs/bug-50-hotfix-takes-whole-title.md) | Stricter, by 468 rows |
| `edges_that_recover_together_share_the_highest_fence` | Yes. A fixed fence is the cause of [bug 1](bugs/bug-1-two-histories-share-entry-ids.md) | Yes. Sharing, keeping an elected vote and a later recovery are all still asserted |
| `an_old_log_is_held_however_new_its_file_looks` | Yes. It trusted a file's time, which is [bug 5](bugs/bug-5-rollback-of-whole-machines.md) | **It was not.** No test was left of an upgrade in place that is not held. `an_upgrade_in_place_is_not_held_within_max_outage` now opens a fleet of 0.3 as the upgrade steps say |
| `only_a_true_receipt_for_a_lost_change_holds_a_fleet_and_only_once` | Its set-up was a rollback that the edges now notice | Yes. It sets `max_outage`, and its assertions are unchanged |
| `revoking_returns_once_the_last_epoch_that_a_console_can_know_is_in_use` | Yes. Epochs that start at 1 are [bug 19](bugs/bug-19-refounded-fleet-repeats-epoch-numbers.md) | Yes. The same numbers are counted from the first |
| `retries_add_nothing_to_the_log` | It named a command that is no longer sent | Yes. It demands exactly one entry, so it can't pass by matching none |
| `an_object_is_lost_only_once_every_edge_has_kept_saying_that_it_lacks_a_block` | Yes. It demanded `Lost` while an edge that had the block was away | Yes, with the same 3 s |
| `a_full_fleet_is_asked_with_probes_alone_every_few_seconds` | Yes. It demanded rests longer than the edge had named | As exact, but **it allows more load**: 22 to 27 probes a minute from each queued console, where it was 9 to 15. That is the fix's cost |
| `checks_are_rare_but_for_one_on_either_side_of_the_release` | Its last check left too little of the 10 s | Yes. It has the same five checks, and the last comes 2 s sooner |
| `the_identities_that_login_services_give_are_taken` | Yes, by the manual's rule. See [bug 32](bugs/bug-32-rounded-numbers.md) | It refuses more. But the pair that it lost guarded true lists: one of 300 numbers of 17 digits is now refused 95 times in 100, and `--literal` then turns off the other doubts too |
| `a_url_that_cannot_be_relied_on_leaves_no_title` | Yes. It let `--unchecked` take a kept copy for the URL's present bytes | Yes. The kept file must now publish with the right hash, and a body that breaks off is refused even at the expected size |
| `hosts_count_as_healthy_by_their_load_and_never_by_their_results` | Yes. It blamed the product on a host at 99% | It demands the same broken promise, with exit 2 for 1. The audit fails a void run, and a new test holds exit 1 at 90% and for wrong bytes |
| `a_clients_pause_and_its_limit_reach_the_line` | Yes. It meant 15 s, and could run for 100 | The time, the rate and the bound of 30 MB are the same. It no longer shows that the client gets 6 MB. `a_client_with_a_limit_gets_channels_at_that_limit` shows that the line is still used |
| `expiry_ends_a_consoles_keys_and_a_renewal_brings_them_back` | Yes. The event also comes when a held key is given to a new layer | For the lockout, yes: any key of a later epoch fails it. A key of a held epoch that an edge sent after its refusal would now pass |
| `members_that_do_not_report_get_the_key_once_spread_over_seconds_and_5_s_early` | **No** | **No.** It was 6 s. Keys are committed 1 s later for [bug 18](bugs/bug-18-revoke-is-late-through-an-election.md), and unasked keys moved with them to keep `choked-edges` within its bound. A console has 1 s less to find another edge, and the product fails the old test |
| `a_new_key_comes_with_the_first_report_after_its_commit_and_only_once` | Its commit was at 5 s, and is at 6 | Yes, to the same 10 ms |
| The edge's `full_status` | It could return just after an election | It waits for more, and no assertion changed |
| `restore_without_1_and_2` | No. It was widened to a fleet that only shrank | It was not: it asked the restored edge, where it had asked a new one. It now asks every edge |
| The fleet tests' `Cluster::run` | No. Founding now needs the fleet's own folder | It was not, twice: it called as the operator after every start, and then after any wiped disk. It now does not while a majority serves, or after a plain restart |
| The commands' test of a long outage | No. A named admin now waits for the fleet's own folder | It keeps every assertion, but resumes only after a second restart |
| `what_the_downloads_may_take_adds_up_to_the_cap` | No. Connections are now paid for | It was not, as it looked at one minute only. It now bounds all but the first |
| The sender's test of a shard that stays behind | Yes. It demanded that an admitted console be refused | Yes, with the same times |
| `an_early_token_is_waited_for_and_a_damaged_one_does_not_displace_a_good_one` | Yes. It demanded a silence of 12 s | It waits 5 s, and also checks the refusal's text |
| `homes_without_multicast_wait_for_their_link_until_it_has_relays` | Yes. A relay sends 90% of its rate | Yes, with the same tolerance |
| `a_whole_copy_stays_if_the_log_may_have_lost_its_publish` | The log now says which withdrawals are in doubt | Yes, and it adds a restart |

The simulation's old trials draw what they drew, since the new troubles have generators of their own. Its check of silence has one new excuse, for a title that waits for its turn and wants no range, which no old trial plays.
The fault tests that were changed before these are in [bug 94](bugs/bug-94-changed-fault-tests.md).
