# Bug 223: a paused `publish` confirmed a title that no edge had

**Found by** the tester of the core.

**How it showed.** `publish` was paused for a minute just before it asked for the listing. It then exited 0, and consoles were told that the title was lost.

**Cause.** The edges keep an unlisted copy only while the command's connection lives, and for 34 s more. The command went by what they had reported before the pause.

**Fix.** It asks a majority afresh just before the listing, and again after it, and sends the file again if too few have it. Each answer starts the copy's grace again.
A pause between the first question and the listing can still list a title that has no copy, but the command mends that before it confirms.

**Weighed and dropped.** Timing the pause fails, since a report that waited in the socket looks new. Spreading the title a second time in every publish would read each copy through.

**Cost.** Two more calls to each edge in every publish.

**Test.** The edge's `a_publish_whose_copies_go_while_it_is_paused_sends_them_again`. No test reaches the second question.
