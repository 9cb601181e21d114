# Bug 754: two wrong clocks of five released a title and prolonged a token

**Found by** the tester of the fleet's core, and the tester who followed the others' leads.

**How it showed.** After a power cut, three of five edges booted, two of them with wrong clocks. The third served a title a day early, and in another run took an expired token.

**Cause.** The majority was counted among the edges that the process had heard. Even with the right count, the bounds were then narrowed to the median of those heard.

**Fix.** The majority is counted from the roster, and the edges' memories narrow the bounds by the same majority. With less than a majority in reach, it takes every clock that is. An edge is current only if it hears as many clocks as make a quorum, or one that remembers them. The last settled time is kept through a reboot as a floor, or one clock that was reset would withhold every game that ever had a release time.

**Cost.** With a bare majority up, one machine that boots with a wrong clock now leaves the time in doubt in a fleet of any size, as it did with two edges of three. That can't be avoided: one right clock beside two wrong ones looks the same as one wrong clock beside two right ones, and each is a minority of five. Nor does a memory settle it, since a paused machine's memory is as wrong as its clock.

**Test.** `two_wrong_clocks_of_five_move_no_bound_past_the_truth_while_two_edges_are_unheard` and `a_clock_that_is_reset_undoes_no_release_from_before_the_power_cut`.
