# Bug 12: `list`, `network show` and `token-key list` gave answers from before a confirmed change

**Found by** the tester of the record of clients' requests, on the small side of a split, and by the tester of the operator's commands, on an edge with a full disk.

**Cause.** These calls were answered from the catalogue of any edge that could reach some leader. `list` took its titles from whichever edge had the highest index.

**Fix.** An edge makes a quorum read, and applies it, before it answers any call from its catalogue, the first step of `publish` included. It says that it is ready only while it is current, so a command goes to another edge at once.
`list` takes the titles from such a call, and only the copies from the edges' reports.

**Cost.** One more round of heartbeats for each of these commands. `list` needs one edge of 0.4.

**Test.** `a_follower_of_a_deposed_leader_is_not_current_and_answers_no_read`.
