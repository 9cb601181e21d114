# Bug 783: the fleet's tests excused more than the manual does

**Found by** [a second reader](../checking-replaced-tests.md) of the tests that had changed.

**How it showed.** A breach of any of these kinds would have passed. Each excuse had been added when a run failed, and was wider than its cause.

| Excuse | Now | Planted breach |
|---|---|---|
| Any stuck fleet was seeded, in runs that could harm the archive | Only if the copies differ, or the archive is lost, is from before a seeding or contradicts them | `a_fleet_that_needs_a_command_after_a_plain_rollback_is_seen` |
| Every voter with a change had to run, and no crash, pause or outage was drawn meanwhile | One edge with the change must run. All else is drawn but faults of the network and power cuts, which could hide it | `a_founder_that_ignores_the_one_copy_in_reach_loses_a_change` |
| One planted breach took away both the config's edges and the listening | The config has a breach of its own | `a_removed_edge_that_is_restored_with_a_copy_of_the_archive_asks_the_edges_of_its_config` |
| Every config named all later edges | Four additions in five leave the other configs stale | None of its own |
| `--give-up-later-changes` was allowed to the end of a run | Only while most voters still lack the change | None |
| Keys could last 25.5 s | 25 s | None |
| A stopped clock was revealed if any quorum was paused | Only if that quorum's boot clocks stopped too | None |
| Runs with clones checked no key's age, and gave 3 s of grace throughout | Only images are spared that check, and the grace begins with the first of them | None |
| The clock test's reboot deleted `reached-time` | It plays a reboot that keeps the file, and then a new disk | None |

The first form of the first rule left out copies that differ, and seed 5301003537 failed on it. A founder won a slot and was suspended, the archive went back, and the others won the same slot. They served with nothing lost, while that edge stopped and named the entry. The manual asks for `seed-archive` then, so the rule now allows it.

## What is still excused

- Once a clone or a hidden image exists, a lockout may be late and a ban may be missed for 3 s, on the originals too. A machine that wakes with stopped clocks has 2 s, even if its hardware clock shows the pause. `continue-without` excuses bans that are not confirmed. The README lists each as an open bug.
- Harm to any one disk excuses every ban that is not confirmed, which is what the manual says.
- No seed removes a token key or revokes a certificate.
