# A check of the tests that changed

**The problem.** Several redesigns replaced many tests at once, and a replacement can ask less than the test before it. So a reader who wrote none of the code compared each changed or removed test since 59c98a59 with its successor. The check was by reading only. The counts of seeds are those of [Lucky seeds](lucky-seeds.md), and were not repeated.

**Most successors are as strict.** That holds for folders, updates, storage, studios, maps and the fleet's simulation. No scenario or row of the table was made easier, and `docs/promises.md` is unchanged. Each known issue that was removed has an ordinary test behind it.

## The looser ones

The last column is about main at fce66f7e.

| Test | How it was loosened | Restored? |
|---|---|---|
| `members_below_a_jam_keep_their_places_and_keys…` | Seed 0 became 2 | Yes |
| `a_console_takes_only_what_a_video_leaves` | Seed 0 became 3 | As a count, at the old 17 of 32 |
| `the_one_edge_of_24_that_returns_is_found_in_time_through_loss` | Seed 0 became 1 | As a count, at the old 1 of 8 |
| `tcp_on_the_link_is_charged_to_neighbours` | Seed 0 became 1 | **No.** 2 of 32 may fail, where 1 did |
| `what_bbr_leaves_of_a_line_is_not_long_taken_for_all_of_it` | Seeds 501 and 509 became an expected failure | **No.** 4 of 32 may fail, where 3 did |
| `every_console_has_its_share_again_soon_after_any_trouble` | Seed 10 became an expected failure | **No.** One seed may fail, where none did |
| `consoles_recover_on_seeds_where_a_belief_once_outlasted_its_cause` | So did seed 2231 | **No.** The same |
| `a_console_gets_its_line_back_where_it_once_did_not` | Seed 21170 became an expected failure | **No.** The same |
| `they_return_to_their_channels_after_a_dip_has_opened_their_breakers` | The bound of 11 s became a comparison with no ceiling | **No.** The bound is back as an expected failure, at up to 22 s |
| `a_secret_that_a_removed_edge_had_makes_no_pass…` | A removed edge's passes end after an hour, and not at once | **No**, by [design](sealing-keys.md). A revocation still acts at once |

The four counts that use `assert_fails_at_most` take any panic for bad luck. So a breach of another promise would pass too, within the ceiling.

Two expected failures begin their search at another seed. They lose no seed and keep their bounds.

Eight tests of repairs and players' changes now ask for a full check, since a quick update leaves other files alone. Their assertions are the same, and quick updates have tests of their own.

The known issue of memory no longer names slow disks. Its test adds up constants, and measures no process.

## The new rate controller and links

These had not landed, and were read at 6d1158f7. They should be settled before they land.

| Test | How it is looser |
|---|---|
| `a_link_that_is_full_before_consoles_come_is_cut` | It has a larger title, and bounds drops instead of time. The old test still fails under a new name, and none backs the known issue's "under a gigabyte" |
| `a_second_download_does_not_overfill_a_steady_line` | It narrows a known issue, but asks for 92% received and 0.5% dropped. The issue's test asks for 95% and 0.3%, on two more lines |
| `leaves_that_stop_acting_cost_little` | The simulation now tells the console of the fault. No test was found that shows a real console noticing it |
| The lab's two tests of homes behind a node | They have 150 s, where they had 90 |
| `what_may_flow_fits_and_like_titles_are_within_a_layer` | It allows 99% of a link, where it allowed 97% |
| `parts_give_way_to_unicast_only_until_they_have_members` | Its second assertion is reversed, by design |
| `liars_do_not_keep_a_cut_from_ending` | It allows 14 s, where it allowed about 8 |

The policer's known issue there says that a console takes only half of the line, which is tested only with a remembered line. Two cases had been lost and are back: a liar that claims every layer, and one that floods its edge.

Afterwards, `assert_fails_at_most` was made to take the expected words, and to fail on any other panic.
