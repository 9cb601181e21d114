# Bugs 2213 to 2215: the new feed beside edges of 0.7

A tester who had not written the new feed read it, and found these on the real programs. The simulation has no replica of 0.7, so it could not.

**2213: an edge of 0.7 gave up the only feed for an empty one.** Two edges had lost their disks and been upgraded. Their empty feed had a later version, and the third fetched it before the leader had seen its copy.
An edge of 0.7 does not know that it should keep its copy for a gap. So other edges now send it nothing until the leader has heard it. If it comes to lead before that, changes fail until another leads or a whole feed is sent.
The test is `feed/edge-of-0.7-gives-up-the-only-feed-for-an-empty-one.py`.

**2214: an old feed outranked a confirmed one after an upgrade.** The term and the count were in a version's second number, from which a leader of 0.7 makes a whole feed's first. That put such a feed about half a minute of groups ahead for
each term. The term is now in the first number and the count in the third, so a leader of 0.7 stays below the next term for 65,536 updates. The tests are
`so_it_does_a_whole_feed_that_a_leader_of_0_7_has_made_in_between` and `feed/old-feed-outranks-a-confirmed-one-after-an-upgrade.py`.

**2215 is open.** An edge of 0.7 that never had a feed has no files, and looks like one that has lost them. If such a fleet is upgraded all at once with an edge down, `network find` fails until that edge is back, or until
`network feed --clear`. We weighed trusting a disk that has a history and no file of the feed. An edge whose feed was deleted would then vouch for an empty one, and we preferred a failure to a wrong answer.
