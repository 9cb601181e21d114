# Bug 900: lists that raced stopped every edge with a limit on memory

**Found by** the tester of load and limits.

**How it showed.** Three `revoke` commands that each fitted alone all committed. Every limited edge exited and would not start, so nobody could run `unrevoke`. One list was enough to stop a limited `--voter`, even after it was unrevoked.

**Cause.** The edge that took the call judged room, against a catalogue that lacked the other lists. It knew limits only from the heartbeats of edges that serve. At a start, an edge judged the history's peak and not its end.

**Fix.** Each answer to the leader carries the edge's room, and the leader judges each edit against the state that the earlier ones leave. It notes low limits in an entry's appendix, so a later leader knows that of an edge which is down.
An edge bears 48 MiB more than the leader allows, and stops for the count of revoked consoles only once it is current or past the leader's budget. A control group's limit counts too, and either limit lowers the default for `max_connections`.

**What we did not do.** A new kind of refusal in a verdict would stop every edge of 0.5. The verdict has an old kind, and the appendix has the true reason. The old check stays in the edge that takes the call, for a leader of 0.5.
An edge is not refused a start for its control group alone, since the least that it needs is a count of addresses and not of pages.

**Cost.** A limit that changes makes one entry. The crowd and the history are each measured against all of the spare memory, so both at their most can still pass it.

**Tests.** `of_lists_that_race_only_those_that_fit_are_taken_even_while_the_small_edge_is_down` and `the_lowest_limit_above_a_control_group_counts`. No edge was run in a real control group with a low limit.
