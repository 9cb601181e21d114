# Bug 1862: holders of passes heard late that a jam had ended

**Found by** putting back a test that the new passes had replaced.

**How it showed.** After a dip of their lines, twelve holders were off their channels for 9 to 22 s, where the first passes took 11 at most.

**Cause.** There were two. The new passes carry reports, so holders count among a link's deaf consoles, and the dip now jammed their link for about 11 s. And only an edge's word closes a tripped breaker, which a holder asked for every 11 s. One that asked just before the jam ended waited a whole turn more.

**Fix.** A holder whose breaker is open asks every 2 to 3 s, which is how often an edge reminds consoles that it holds off. That alone gave 11 to 17 s, as long as the jam itself. Edges now also [end a jam once its consoles are held off](../common-loss.md), and with both none takes over 11 s.

**Test.** `they_return_to_their_channels_after_a_dip_has_opened_their_breakers`.
