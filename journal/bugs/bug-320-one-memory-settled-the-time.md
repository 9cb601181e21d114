# Bug 320: one machine's memory settled the time in favour of its own clock

**Found by** the tester of the fleet's fixes.

**How it showed.** Two edges ran. One was paused for 20 s with its clocks, and the other's machine then restarted. Both served a token that had expired, and the right clock was blamed.

**Cause.** A memory of the time counted as a third opinion, though a pause moves it along with its machine's wall clock. [Bug 200](bug-200-paused-clock-had-two-votes.md) mended that only while the other machine had a good memory.
So the paused clock also won if the right machine was later paused for longer, and had its wall clock set as it woke.

**Fix.** The bounds are now what a majority of the clocks bear out, and a silent edge counts for nothing. A memory can only make an edge vote for another's clock in place of its own. It is dropped once the time is in doubt.
That replaces the votes of silent edges, the median of memories and their slack.

Three readers had lesser faults, which were found by reading. An edge could be current if it had ever heard another clock, and now it must have in the last 3 s.
The later bound was rounded down twice, which gave a token up to a second more. And `token-key verify` went by the earlier bound alone.
Their tests are `an_edge_that_has_stopped_hearing_other_clocks_makes_no_quorum_read`, `the_later_bound_is_rounded_down_only_once` and `verify_passes_no_token_that_one_of_two_clocks_takes_for_expired`.

**Cost.** If only two edges run and one boots with a wrong clock, tokens that are good by just one clock now get `ClocksDisagree`, and releases wait for the earlier. That lasts until the clock is set or a third edge is back.
No rule can do better: both edges see exactly the same when one boots an hour ahead as when the other was paused for an hour meanwhile.

Two clocks that are wrong together still decide. If both machines are paused at once and only one clock is then set, that looks just like a wrong step of that clock, and is outvoted until the other is set too.

**Tests.** `the_bounds_hold_the_true_time_whatever_happens_while_one_of_two_clocks_is_right` tries every run of four pauses, slews, steps, corrections and reboots.
`a_wrong_wall_clock_never_counts_even_with_an_edge_down` had a step in which one memory outvoted a rebooted machine, which is this bug. That step now restarts the process, and a new one asserts the doubt after a reboot.
Its name is now `with_an_edge_down_a_wrong_wall_clock_is_outvoted_until_its_machine_restarts`.
The edges that the tests' `Listener` hears now have memories, as running edges do.
`one_of_two_machines_that_boots_with_a_wrong_clock_still_puts_the_time_in_doubt` shows the cost.

**What failed on the way.** At first any edge that heard no other went by its memory. The tester of the fix shrank a fleet to one edge, which then ignored its mended clock, and took expired tokens.
A fleet's only edge now goes by its wall clock: see `an_edge_that_is_left_alone_goes_by_its_wall_clock_and_not_its_memory`.

That tester also paused a machine for 2 s whose clock had been stepped by two hours. Its memory then agreed with no clock, and good tokens got `ClocksDisagree`. A memory may now be off by a tenth of the step.
A longer pause of such a machine still puts the time in doubt. The test is `a_short_pause_does_not_undo_the_memory_of_a_long_step`.

**A clock that boots behind.** A pause can't put the other clock ahead, so we tried to settle this half. Each edge noted the settled time on disk, and one that booted before its note went by the other clock.
That worked, but a tester broke an embargo with it, and it was undone. The tester's case shows that this half can't be settled either. Take two runs, each with the third edge down.
In one, all clocks were right, and B boots 2 h behind. In the other, all clocks were 2 h ahead, and B boots mended. Every reading, memory and file is the same, and in each just one running clock is wrong.
Going by A breaks an embargo in the second run, and going by B admits expired tokens in the first.

**A mere restart.** With an edge down, another was restarted under `faketime`, 10 minutes and 2 days ahead and behind. Each time both edges served a good token, and refused an expired one and a title under embargo.
Two days also look like a long outage, so that fleet needed `restore --resume`.
