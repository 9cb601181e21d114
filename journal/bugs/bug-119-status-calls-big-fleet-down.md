# Bug 119: with thousands of titles, `status` said that a healthy fleet could not serve

**Found by** the second tester of the operator's tools.

**How it showed.** With 2,000 titles and a line of 10 Mbit/s, 4 of 10 runs called two edges of three unreachable.

**Cause.** Edges had 400 ms after the first whole report, and 3 s in all, even while their own reports were arriving.

**Fix.** `status` first shakes hands with every edge, which shows who is up before any report fills the line. The 400 ms now start once a majority has shaken hands. Any admin call's answer must begin in time, and may then take as long as its bytes keep coming.
Calls that only hand over revoked certificates ask for no titles.

**Cost.** With a majority down, `status` waits 2 s for the handshakes. The traffic still grows as edges times titles, so a large fleet's `status` is slow on a thin line.

**Test.** The edge's `status_waits_for_long_reports_on_a_thin_line`.
