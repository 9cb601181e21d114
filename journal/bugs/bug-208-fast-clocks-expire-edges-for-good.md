# Bug 208: two fast clocks of nine left edges expired until they restarted

**Found by** the tester of the core.

**How it showed.** Two edges whose clocks were ten years ahead started just before the rest, along with a third. They shut every peer out, even after the clocks were set. Most commands failed with "the certificate of admin has expired", though six edges served.

**Cause.** The first clocks that an edge hears settle its time. It then closed the connections that would have corrected that, and the silent edges counted for the wrong memory for ever. And a command took one edge's word on expiry for the fleet's.

**Fix.** An edge that hears no other expires no certificate that its own clock calls good. A command gives up over an expired certificate only when a majority say so.

**Cost.** An edge that is cut off, and whose clock is behind, admits a certificate that has expired by less than that, until it hears another edge. An edge that had just started always did. With most edges down, an expired admin waits for the command's time limit.

**Test.** `a_wrong_memory_shuts_nobody_out_once_the_clocks_behind_it_are_silent`. Only the tester's script was seen to fail without the fix, and only it covers the command's half.
