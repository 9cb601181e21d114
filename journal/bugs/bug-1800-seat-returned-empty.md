# Bug 1800: a voter's seat came back empty

**How we knew.** 3 of 35,000 fresh seeds replaced a group of four edges, of which none had ever stopped.

**The cause.** While the archive is down, a group [unseats one voter](../outlasting-the-archives-site.md) that is silent. When the archive answers again the seat returns, so that a dead voter can be replaced. The group had forgotten who held it, so it returned empty. The voter had only been cut off. If it came back just as another edge went, three of four edges ran and only two could vote. They needed a cold start, and would have waited if the archive had been down again.

**The fix.** The group remembers the holder along with the unseated voter. That incarnation was a member all along, so this seats nobody new. `a_voter_that_was_only_cut_off_can_vote_though_its_seat_returned_before_it_did` plays it.
