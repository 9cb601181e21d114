# Bug 422: long lists of revocations choked the log

**Found by** the tester of the core.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A leader that died during a `revoke` ran out of memory when it came back | Each heartbeat started a replay of its log, to pass on what was uncommitted | It does that once for each end of its log, and one at a time | `it_is_passed_on_once_however_many_heartbeats_come_first` |
| A list of 16,000 consoles took 24 edges down for 30 s. So did a leader's death during one | Every edge brought a copy, and the leader showed each copy to every edge | It takes such commands in turn, and first drops what the log has had | `a_long_list_that_every_edge_brings_goes_out_only_once` |
| With a million revocations and three of seven edges down, the rest often had no quorum | The leader copied its snapshot for each try of a dead edge | A snapshot is parsed in place | `a_snapshot_is_parsed_in_place` |

The last test needs the new call, so it was not seen to fail.

**Cost.** Long lists from several operators wait for each other.

**What failed on the way.** At first all commands of over 4 KiB took turns, and a tester showed that short lists then queued between edges that are far apart. The limit now follows from the size of the fleet.
