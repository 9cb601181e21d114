# Bug 261: a home with an MTU of 1,280 got nothing

The tester of clients found it. With no fault, 22 of 59 downloads had neither a block nor a refusal for over 10 s, and `get` gave up on 11.

**Cause.** An edge began every connection with packets of 1,352 bytes, which nothing had shown the path to carry. They were lost with the acknowledgements in them. The console left for another edge before QUIC had found the reason, and that edge began afresh.

**Fix.** A connection begins at 1,232 bytes, which fits that MTU. It still tries 1,452 at once. None of 91 downloads now fails.

**What failed.** QUIC's own least size, 1,200, was tried first, and the 91 downloads ran with it. It changed the course of two tests of congestion control, which then failed, and with 1,232 they run as before.
Both failures were weaknesses that the controller already had. Behind one deep token bucket it filled 90% of the line for 96%. And 1.5 to 2.5 s after a line had recovered tenfold, it had 29% of it.
The old size does the second at 7 of 12 other moments of recovery, so that is now a known issue. A path with an MTU under 1,260 is not mended.

**Cost.** A path that carries 1,352 bytes and not 1,452, such as DS-Lite, gets its unicast in 10% more packets. By arithmetic that is about 0.5% more bytes.

**Test.** `homes_with_the_least_mtu_get_their_titles_by_unicast_at_once`. Before the fix, a console in it never finished.
