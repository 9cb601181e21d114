# Bug 2384: a hold for want of CPU passed for a jammed link

The tester of the edges' limits found two ways in which a swamped edge stranded its consoles. Members whose lines faded for 1.5 s left their channel and did not come back. And homes on unicast stayed at such an edge for good, while two other edges were idle.

`Congested` stood both for a jammed link and for an edge with no CPU. For a jam it is right to keep the circuit breaker open and to try no other edge, and for a swamped edge both are wrong. A hold now has a field that says that the edge lacks CPU and knows of no jam on the console's links. A console of 0.7 skips it, and a jammed link's hold is as it was.

Such a hold closes the breaker, and the edge no longer withholds the status that does the same. A held console that has neither a channel nor a relay looks for another edge, and uses its pass meanwhile. It keeps its place, and shakes hands only with an edge that has said that it is open, so the other edges' queues set the pace at which such consoles move.

The simulation showed a third way that no tester had seen. After a dip, four of twelve members took their slow channel for a cap on multicast and turned to unicast, because the swamped edge still said that it had some to spare. The hold then kept them from trying their channel again. A swamped shard now says that it has none, and this hold does not keep a console off its layers.

Each script was played to a verdict once, on a busy machine. All 24 homes on unicast were complete at 45 s, where the tester had measured 31 s with that edge frozen. No member waited 10 s after a fade, but the worst waited 8.5 s, so that script stays among the known issues for now.

We did not make a held console cheaper for its edge, so an edge that admission has filled can still stay swamped after a pause. Tests: `members_of_swamped_edges_return_to_their_channels_after_a_dip`, `homes_on_unicast_leave_a_swamped_edge_about_as_soon_as_a_dead_one`, `limits/members-of-a-swamped-edge-stay-off-their-channel-after-a-fade.py` and `limits/consoles-never-leave-a-swamped-edge-for-an-idle-one.py`.
