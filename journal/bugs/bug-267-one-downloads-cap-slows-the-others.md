# Bug 267: one download's own cap slows the others

**Found by** the tester of the fixes to the application's cap.

**How it showed.** Beside a download that was capped at 100 kbit/s, a title of 1.5 MB with no cap had a third after 30 s. Without that cap it took 1.4 s.

**Cause.** The driver merged the line's cap and the download's own into one figure. The download that had the line then lent room to the others out of that.

**Fix.** The line knows the holder's own cap, and gives the others what that leaves. The holder makes room only for the rest of what they want, so it also keeps its own rate. A cap that a slow disk sets counts in the same way.

**Cost.** A capped download never measures more of its line than its cap, so the line is taken to be at least the slowest on sale. Where it is slower, unicast's congestion control has to find that out.

**Tests.** `a_waiting_download_has_what_the_holders_own_cap_leaves_of_the_line`, which fails without the fix.

## The other way round

The tester of this fix found that a small title under its own cap of 10 kbit/s cut the holder from 3.7 to 1.2 Mbit/s, by asking for room that it could not use. A download now asks for no more than its cap.
`the_holder_makes_no_more_room_than_a_waiting_downloads_own_cap_lets_it_use` fails without that.

The same tester saw a title of 1 MB, under its own cap of 20 kbit/s, keep the line from a large one for 72 s. A title of up to 2 MiB needs no turn, so it now gives the line up if its cap makes it take over 5 s.
`a_tiny_title_that_its_own_cap_slows_holds_no_other_up` fails without that. Larger titles still take turns, whatever their caps.
