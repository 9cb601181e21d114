# Bug 2383: consoles that finished at a swamped edge kept their places for 80 s

The tester of the edges' limits had 6,000 consoles finish while their edge was swamped. Twelve seconds after it had its core back, it still refused every newcomer.

A swamped shard sheds a console's last report and its close unread. Those that had gone were then so many that their silence passed for an outage of the network, in which connections are kept for 80 s. A shard now remembers when it was swamped. Once it has had time for 10 s, it forgets a silent console that was last heard in that spell or just before it, and has answered no hold since. A first try gave such a console the usual patience, which is 20 s in a crowd. That still kept 2,210 of 3,512 newcomers waiting, probably because a finished console goes on reporting for 8 s.

We did not give a silent console's place to whoever waits, which the tester proposed. When a cut ends, a full edge's own members probe it before they are heard, and they would push each other out.

If the network fails during an overload and stays down, its consoles now need new handshakes. Tests: `a_crowd_that_left_unheard_during_an_overload_is_not_kept_as_in_an_outage` and `limits/consoles-that-finished-keep-their-places-after-an-overload.py`.

The script still fails at times, so it is among the known issues. It passed twice, and then failed twice on a later build and an idle machine, with 254 and 2,328 of 3,512 newcomers late. The edge had given back all but 16 of its 6,000 places by then, so something else holds the newcomers up. That was not traced. The earlier build passed once more on the idle machine, so the fix for bug 2384 may be the cause. We kept that fix, since its bugs were worse. The few that remain may pass for deaf, and so for a jammed link.
