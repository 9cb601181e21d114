# Bug 507: A gateway that an edge was serving took itself for cut off

Found by the tester of clients. 0.3 has it too.

**How it showed.** The path took no new flows, as with a full NAT table, while a download went on by unicast. A stored title was served 50 s after its withdrawal.

**Cause.** Questions got no answer, and that counted as an outage, in which old answers stand in. The gateway guessed from a download's events when an edge was heard, and a block could be a relay's.

**Fix.** The line keeps the time of the last message from any edge, and no outage begins within 7 s of that. This replaces the count of keys from [bug 407](bug-407-outage-was-dated-late.md).

**Cost.** On such a path, stored titles get 504 once their answers have run out.

**Test.** `an_old_answer_does_not_stand_in_while_an_edge_serves_a_download`. It fails on the old code.
