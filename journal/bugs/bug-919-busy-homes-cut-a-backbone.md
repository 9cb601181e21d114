# Bug 919: three busy homes cut a healthy backbone

**Found by** the [table of stretch](../fair-starts.md). It was a known issue.

**How it showed.** The edges cut a link of 1 Gbit/s to 31 Mbit/s, and a console left its home's other download 4% of the line.

**Cause.** A lower link counted as troubled if more of its witnesses saw trouble than were calm. Most were unsure, so one home spoke for each link, and three consoles of fourteen made a verdict. Three liars could have done the same.

**Fix.** At least half of a lower link's witnesses must see the trouble.

**Cost.** A backbone that is truly full is cut only once so many are sure. The table of stretch was not run again.

**What no design can do.** Two in three of an access link's homes can still cut it by lying. The edges get just the same reports from a full link on which the others lie, and they see a link only through its consoles.
`most_of_a_links_homes_cannot_cut_it_by_lying` shows that, and is expected to fail.

**Tests.** `busy_homes_below_a_link_with_room_leave_their_other_downloads_a_share` was expected to fail. Its worst home now keeps 44%. `one_home_on_each_link_does_not_speak_for_neighbours_that_are_unsure` is new.
