# Bug 910: an edge that was out of CPU took joins, and sent keys too late

**Found by** the check of promise 5. Both were known issues.

**How it showed.** Such an edge refused newcomers and no joins. A shard that ran once in 6 s gave 376 of 500 members their keys in time.

**Cause.** Joins never looked at the strain, since unicast costs far more than a member. Keys were spread as if the shard would soon run again.

**Fix.** A strained shard refuses a console's first join, and gives it 1 Mbit/s of unicast until the strain ends, so that it can't sustain it. Members that change channel and consoles from another edge still join, or a failover would become a flood of unicast.
A shard that has been away for over 3 s sends the keys that would fall due in as long again. No key goes before its usual lead, so the lockout is unchanged.

**Cost.** Consoles that were admitted just before the strain are slow while it lasts. An edge that wakes from a pause gets its members' reports together.
No schedule gives 20,000 members their keys on a twentieth of a core for good. Those that miss one show their passes, and then use unicast.

**Tests.** `an_edge_that_is_out_of_cpu_refuses_joins_no_later_than_newcomers` and `members_get_their_keys_on_a_shard_that_has_next_to_no_time` were expected to fail. `it_still_lets_its_own_members_join_and_those_of_another_edge` is new.
