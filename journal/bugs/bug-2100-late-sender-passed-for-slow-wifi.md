# Bug 2100: a sender's pause passed for slow Wi-Fi

**Found by** CI, where a wired console took its whole title by unicast, and then by a tester.

**How it showed.** An edge stopped twice for 1 s just as sixteen wired homes started. Five to seven of them said that multicast was slow, and took the title by unicast. So an edge that was short of CPU was given more work.

**Cause.** The route's meter leaves out a pause only if a skip notice names it. An edge sends those on the layers that it was sending before the pause. A console that has just started changes its layers every few tens of milliseconds, and again when it notices the silence, so it often holds none of them. The pause then counted as a second in which the route brought almost nothing. One glance gave 0.2 Mbit/s, and the queue of the console's own first climb completed the picture of a basic rate.

**What we tried.** The simulation plays eight homes beside one to three pauses of 0.2 to 1.4 s.

| Change | Seeds with a home on unicast |
|---|---|
| None | 9 of 16 |
| Believe a notice on a layer that has brought nothing yet | 22 of 48, with the same nine among the first 16. This was our first guess. The trace then showed that no notice came at all |
| Excuse a silence that ends with a packet on time | 1 of 32 |
| Also wait for slow leaves while rate control has given up | 1 of 80 |
| Wait for them after any long pause, in place of that | 0 of 80, from seed 30 to 109 |

**Fix.** A packet's number says when it was due. A slow route keeps packets waiting, so the first after a gap is late by about that gap. If it is on time, nothing was on its way, and the route's clock stands still for the gap. A batch for a Wi-Fi beacon has waited, and so still counts. The rule needs no notice, and so covers a sender that died too. A switch's quota for each second looks the same, so such excuses are rationed to 5 s and then a tenth of the time.

Where leaves are slow, the layers that a console left during the pause come again with the rest, unseen, and overfill the line. The meter now waits for them as it does for slow joins.

`may_have_been_sender`, which guessed from the rate and gave layers a second look, is deleted.

**Cost.** A home behind such a quota is measured up to 6 s later. That was worked out, and not timed.

**What is left.** Stalls of 30 ms can still make a console misjudge its line, which is a known issue. A pause of one of two edges that share a channel's layers leaves no silence, and was not tried.

**Tests.** `an_edge_that_stops_as_wired_homes_start_sends_none_of_them_to_unicast`, and `tests/regressions/homes/late-sender-sends-wired-homes-to-unicast.py`.
