# Bug 360: a download was silent while it waited for its turn or its cap

**Found by** the tester of the fixes to the application's cap, as two leads.

**How it showed.** Of nine titles of 1 MB under a cap of 100 kbit/s, eight had no event for 29 to 50 s. A lone title under 1.5 kbit/s had none for 48 s.

**Causes.** A download said only once that it waited for its turn, however often it got a share and lost it again. A line halves its cap to pay for a connection, and half of a cap under 2 kbit/s is less than an edge
keeps to, so nothing came and nothing said why. Such a cap also had no share at all for wanted ranges, even on an empty line.

**Fix.** One rule has a download say every 2 s what on the console holds it up: its storage, its turn or its cap. A cap that pays for a connection stays at 1 kbit/s or more, and pays for longer. A line with no holder always has one share.

**Cost.** A waiting download wakes every 2 s, where it slept for a minute. It sends nothing. A cap between 1 and 1.3 kbit/s has no room to pay for all of a connection.

**Tests.** `a_download_keeps_saying_that_it_waits_for_its_turn_or_its_cap` and `a_lone_download_is_never_stopped_by_a_cap_that_an_edge_can_keep_to`. Both fail without the fix.

**A lead that was wrong.** `get`'s limit of 60 s does count the hash list. At 2 kbit/s, with only that list arriving, it was still going after 80 s.
