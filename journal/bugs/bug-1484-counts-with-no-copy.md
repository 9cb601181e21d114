# Bugs 1484 to 1491: what a tester found in the new counts and probes

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1484 | With one edge of three upgraded, `status` fell from 88 to 59 when that edge died. A rollback lost them too. | Its records had no other set to go to, and edges of 0.6 copy only totals. | Until the format is raised, every edge counts in its totals, as 0.6 does. |
| 1485 | Two edges got new disks and counted 51 downloads. The third returned with 16, and the 51 were dropped. | The new sets' clock began at 0, so their records were before the old checkpoint's horizon. | A count that begins on blank disks has a random name, and sets of different names add up. |
| 1486 | A live repeater's IPv6 address was down for good in a fleet with only IPv4. | No probe was sent, and each counted as a miss. | An edge leaves out the repeaters of a family that it lacks. |
| 1487 | In a half-upgraded fleet, three cuts of an edge of 0.6 made 862 of 822. | An edge asked about a repeat for three rounds, though the edge that had counted it could not hear. | Only rounds in which all edges answer count, for up to 10 minutes. |
| 1488 | The sets' clock ran 1.6 to 2.4 times too fast on real edges, which shortened every margin. | An edge added the time since its last turn to a clock that another's had already put forward. The seeded test advanced only one. | What was heard since the last turn is taken off. |
| 1489 | A repeater answered a second line whose default route was in another table, or a later next hop. | `/proc/net/route` shows neither. | It asks by netlink. |
| 1490 | A `get` that was stopped during its last check and run again counted twice, as in 0.6. | The last report goes with the last block, and the next run makes another. | A run that received nothing does not count. **Still open** for one that fetches a block again, since only the console knows that it has reported before. |
| 1491 | Ten downloads of 1,000 bytes by one console counted as five. A test that failed now and then found this one. | They took 1 to 5 ms, so their reports and IDs were alike. | A second first try under one ID gets a new ID. A random number from the console would have left out those of 0.6. |

For 1485, naming a count by the fleet's last cold start would cover restored disks too. But a repeat across an outage would then fall in another count than its report, and that is the commonest repeat. So restored disks stay a limit.

While edges count in their totals, `Counted` does not wait for a copy, since a console that was sent elsewhere by a cut would then count twice. A killed edge can lose its last 25 ms or so.

**Tests.** In `tests/regressions/counts/`, `first-upgraded-edge-dies.py`, `old-edge-is-cut-off.py` and `repeater-of-another-family-is-not-down.py`. For 1485, `what_new_disks_have_counted_is_added_to_what_an_old_one_brings_back`, and for 1488, `clocks_that_keep_hearing_each_other_run_no_faster`.
